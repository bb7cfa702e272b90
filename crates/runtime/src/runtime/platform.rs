//! What decides the last bits of a model's outputs, beside the model and its input.
//!
//! The runtime chooses its kernels by the processor's instruction sets, and has no setting for that.
//! So a process that must compute as an older processor does has Linux trap `cpuid`, and hides the
//! newer sets from it (journal 3041).

use std::fs;
use std::sync::OnceLock;

use anyhow::Result;
use tailcut_bundle::{Processor, sha256};

use crate::library::{self, Library};

static IMITATED: OnceLock<Processor> = OnceLock::new();

/// The one that this process computes as.
pub fn processor() -> Processor {
    Processor::of(&processor_in_words())
}

pub(super) fn processor_in_words() -> String {
    let is_shown = |set: &&str| IMITATED.get().is_none_or(|it| it.has(set));
    let words = arch::maker().into_iter().chain(arch::instruction_sets().filter(is_shown));
    format!("{} {}", std::env::consts::ARCH, Vec::from_iter(words).join(" "))
}

/// From now on this thread, and the threads and forks that it starts, use only the instruction sets
/// that `other` has too. It must come before the runtime is loaded.
pub fn imitate(other: &Processor) -> Result<()> {
    let shared = processor().shared_with([other]);
    if shared != processor() {
        // Our own kernels give the same bits with any, so they learn of all first.
        tailcut_kernels::amx::is_available();
        arch::hide_all_but(&shared)?;
        IMITATED.get_or_init(|| shared);
    }
    Ok(())
}

/// The runtime takes some functions from the C library, and sizes some blocks by the cache.
pub fn libraries() -> Result<String> {
    library::environment()?;
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "the C library has no safe binding for these")]
    // SAFETY: neither takes a pointer, and the version is a constant string.
    let system = unsafe {
        let version = std::ffi::CStr::from_ptr(libc::gnu_get_libc_version()).to_string_lossy();
        format!("L2 {} KiB; glibc {version}", libc::sysconf(libc::_SC_LEVEL2_CACHE_SIZE) / 1024)
    };
    #[cfg(not(target_env = "gnu"))]
    let system = "";
    // A build from an archive names no commit, and so does not say which release it is.
    let has_commit = ort::info().split(", ").any(|it| it.strip_prefix("git-commit-id=") > Some(""));
    let file = Library::get().filter(|_| !has_commit).map(|it| fs::read(it.variable().1));
    let hash = file.transpose()?.map(|it| format!(", sha256={:.16}", sha256(&it).to_string()));
    Ok(format!("{system}; {}{}", ort::info(), hash.unwrap_or_default()))
}

macro_rules! detected {
    ($is_detected:ident: $($set:tt)*) => {
        [$(std::arch::$is_detected!($set).then_some($set)),*].into_iter().flatten()
    };
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "a signal's handler answers in the processor's place")]
mod arch {
    use std::arch::x86_64::{__cpuid, __cpuid_count};
    use std::sync::OnceLock;
    use std::{io, mem, ptr};

    use anyhow::{Result, ensure};
    use libc::{REG_RAX, REG_RBX, REG_RCX, REG_RDX, REG_RIP};
    use tailcut_bundle::Processor;

    const ARCH_SET_CPUID: libc::c_long = 0x1012;
    const CPUID: [u8; 2] = [0x0f, 0xa2];

    /// Where `cpuid` shows an instruction set: the leaf, the subleaf, the register and the bit.
    type Flag = (u32, u32, libc::c_int, u32);
    const FLAGS: [(&str, Flag); 16] = [
        ("sse4.1", (1, 0, REG_RCX, 19)),
        ("avx", (1, 0, REG_RCX, 28)),
        ("f16c", (1, 0, REG_RCX, 29)),
        ("fma", (1, 0, REG_RCX, 12)),
        ("avx2", (7, 0, REG_RBX, 5)),
        ("avxvnni", (7, 1, REG_RAX, 4)),
        ("avxvnniint8", (7, 1, REG_RDX, 4)),
        ("avxneconvert", (7, 1, REG_RDX, 5)),
        ("avx512f", (7, 0, REG_RBX, 16)),
        ("avx512bw", (7, 0, REG_RBX, 30)),
        ("avx512dq", (7, 0, REG_RBX, 17)),
        ("avx512vl", (7, 0, REG_RBX, 31)),
        ("avx512vnni", (7, 0, REG_RCX, 11)),
        ("avx512bf16", (7, 1, REG_RAX, 5)),
        ("avx512fp16", (7, 0, REG_RDX, 23)),
        ("amx", (7, 0, REG_RDX, 24)),
    ];

    static HIDDEN: OnceLock<Vec<Flag>> = OnceLock::new();

    /// Makers differ in their approximate reciprocals.
    pub fn maker() -> Option<&'static str> {
        Some(match &__cpuid(0).ebx.to_le_bytes() {
            b"Genu" => "intel",
            b"Auth" => "amd",
            _ => "other",
        })
    }

    /// The sets that the runtime chooses its kernels by.
    pub fn instruction_sets() -> impl Iterator<Item = &'static str> {
        let sets = detected!(is_x86_feature_detected:
            "sse4.1" "avx" "f16c" "fma" "avx2" "avxvnni" "avxvnniint8" "avxneconvert"
            "avx512f" "avx512bw" "avx512dq" "avx512vl" "avx512vnni" "avx512bf16" "avx512fp16");
        let has_amx = __cpuid(0).eax >= 7 && __cpuid_count(7, 0).edx & 1 << 24 != 0;
        sets.chain(has_amx.then_some("amx"))
    }

    pub fn hide_all_but(shown: &Processor) -> Result<()> {
        HIDDEN.get_or_init(|| FLAGS.iter().filter(|it| !shown.has(it.0)).map(|it| it.1).collect());
        // SAFETY: an action of zeros is valid, and the handler has the type that SA_SIGINFO calls for.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) =
                (answer as *const () as usize, libc::SA_SIGINFO);
            libc::sigaction(libc::SIGSEGV, &raw const action, ptr::null_mut());
        }
        ensure!(
            allow_cpuid(false),
            "this machine cannot compute as {shown}, since Linux cannot trap `cpuid` here ({})",
            io::Error::last_os_error()
        );
        Ok(())
    }

    fn allow_cpuid(is_allowed: bool) -> bool {
        // SAFETY: it takes no pointers.
        unsafe {
            libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, libc::c_long::from(is_allowed)) == 0
        }
    }

    extern "C" fn answer(signal: i32, info: &libc::siginfo_t, context: &mut libc::ucontext_t) {
        let registers = &mut context.uc_mcontext.gregs;
        let at = registers[REG_RIP as usize] as *const [u8; 2];
        // SAFETY: after a fault of this kind, the register points at the instruction that made it.
        if info.si_code != libc::SI_KERNEL || unsafe { *at } != CPUID {
            // SAFETY: a handler may call both. The process then ends as it would have without us.
            unsafe {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
            return;
        }
        let [leaf, subleaf] = [REG_RAX, REG_RCX].map(|it| registers[it as usize] as u32);
        allow_cpuid(true);
        let real = __cpuid_count(leaf, subleaf);
        allow_cpuid(false);
        for (register, value) in
            [(REG_RAX, real.eax), (REG_RBX, real.ebx), (REG_RCX, real.ecx), (REG_RDX, real.edx)]
        {
            registers[register as usize] = value.into();
        }
        // Leaf 1 has no subleaves, so its callers leave anything in that register.
        let asked = (leaf, if leaf == 1 { 0 } else { subleaf });
        for &(.., register, bit) in
            HIDDEN.get().into_iter().flatten().filter(|it| (it.0, it.1) == asked)
        {
            registers[register as usize] &= !(1 << bit);
        }
        registers[REG_RIP as usize] += CPUID.len() as i64;
    }
}

#[cfg(target_arch = "aarch64")]
mod arch {
    pub fn maker() -> Option<&'static str> {
        None
    }

    pub fn instruction_sets() -> impl Iterator<Item = &'static str> {
        detected!(is_aarch64_feature_detected: "neon" "fp16" "dotprod" "i8mm" "bf16" "sve" "sve2")
    }

    pub fn hide_all_but(_: &tailcut_bundle::Processor) -> anyhow::Result<()> {
        anyhow::bail!("an Arm processor cannot compute as another")
    }
}
