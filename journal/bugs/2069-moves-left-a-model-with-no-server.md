# Moves left a model with no server

A review of the code at 5ad347da suspected two faults. An independent test of the operator's tools showed the second: 88 of 88 queries were refused beside idle servers that had held the model.

- A move counted a fenced server as a home, since it had loaded the model. It now fails if half or more of the new servers are fenced or out of service.
- A move that followed an interrupted one remembered only the oldest placement. It now keeps the model on both earlier ones until it has arrived, and stays on both if it fails.

Tests: the last two in `tests/test_new_homes.py`.

**Cost.** After an interrupted move, more servers hold the model until the next one ends. That memory was not measured.
