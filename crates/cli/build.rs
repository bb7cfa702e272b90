//! ONNX Runtime is loaded as we run, and finds our `operator new` and `operator delete` only if the
//! executable exports them. `crates/runtime/src/runtime/seal` says what they are for.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    for symbol in ["_Znwm", "_Znam", "_ZdlPv", "_ZdlPvm", "_ZdaPv", "_ZdaPvm"] {
        println!("cargo::rustc-link-arg-bins=-Wl,--export-dynamic-symbol={symbol}");
    }
}
