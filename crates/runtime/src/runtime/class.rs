//! What decides the last bits of a model's outputs, beside the model and its input.

use anyhow::Result;
use tailcut_bundle::NumericClass;

use super::Device;
use crate::library;

impl Device {
    pub fn numeric_class(self) -> Result<NumericClass> {
        library::environment()?;
        let Device { execution_provider: provider, inference_threads: threads, .. } = self;
        let (sets, runtime) = (instruction_sets(), ort::info());
        let description = format!(
            "{} {}; {}; {runtime}; {provider:?} x{threads}",
            std::env::consts::ARCH,
            sets.join(" "),
            platform()
        );
        let saturates = sets.contains(&"avx2") && !sets.iter().any(|set| set.contains("vnni"));
        Ok(NumericClass { description, saturates })
    }
}

/// The runtime takes some functions from the C library, and sizes some blocks by the cache.
fn platform() -> String {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "the C library has no safe binding for these")]
    // SAFETY: neither takes a pointer, and the version is a constant string.
    unsafe {
        let version = std::ffi::CStr::from_ptr(libc::gnu_get_libc_version()).to_string_lossy();
        format!("L2 {} KiB; glibc {version}", libc::sysconf(libc::_SC_LEVEL2_CACHE_SIZE) / 1024)
    }
    #[cfg(not(target_env = "gnu"))]
    String::new()
}

macro_rules! detected {
    ($is_detected:ident: $($set:tt)*) => {
        [$(std::arch::$is_detected!($set).then_some($set)),*].into_iter().flatten()
    };
}

/// Those that the runtime chooses its kernels by. Makers differ in their approximate reciprocals.
#[cfg(target_arch = "x86_64")]
pub fn instruction_sets() -> Vec<&'static str> {
    use std::arch::x86_64::{__cpuid, __cpuid_count};
    const AMX_TILE: u32 = 1 << 24;

    let maker = match &__cpuid(0).ebx.to_le_bytes() {
        b"Genu" => "intel",
        b"Auth" => "amd",
        _ => "other",
    };
    let sets = detected!(is_x86_feature_detected:
        "sse4.1" "avx" "f16c" "fma" "avx2" "avxvnni" "avxvnniint8" "avxneconvert"
        "avx512f" "avx512bw" "avx512dq" "avx512vl" "avx512vnni" "avx512bf16" "avx512fp16");
    let has_amx = __cpuid(0).eax >= 7 && __cpuid_count(7, 0).edx & AMX_TILE != 0;
    [maker].into_iter().chain(sets).chain(has_amx.then_some("amx")).collect()
}

#[cfg(target_arch = "aarch64")]
pub fn instruction_sets() -> Vec<&'static str> {
    detected!(is_aarch64_feature_detected: "neon" "fp16" "dotprod" "i8mm" "bf16" "sve" "sve2")
        .collect()
}
