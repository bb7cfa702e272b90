"""An audit of tailcut's promises from outside: see promises.md."""
