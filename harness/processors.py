"""Libraries to preload, which make a process compute as another processor would."""

import platform
import subprocess
from pathlib import Path

# Linux can trap `cpuid`. With features hidden, ONNX Runtime really runs its older kernels.
HIDING = """
    #define _GNU_SOURCE
    #include <asm/prctl.h>
    #include <cpuid.h>
    #include <signal.h>
    #include <sys/syscall.h>
    #include <unistd.h>

    static void answer(int signal_number, siginfo_t *info, void *context) {
        greg_t *r = ((ucontext_t *)context)->uc_mcontext.gregs;
        if (*(unsigned short *)r[REG_RIP] != 0xa20f) _exit(128 + SIGSEGV);
        unsigned leaf = r[REG_RAX], part = r[REG_RCX], a, b, c, d;
        syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
        __cpuid_count(leaf, part, a, b, c, d);
        syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
        if (leaf == 7) b &= part || !HAS_AVX ? 0 : bit_AVX2 | bit_BMI | bit_BMI2;
        if (leaf == 7) a = !HAS_VNNI || part > 1 ? 0 : part ? a & bit_AVXVNNI : a > 0, c = d = 0;
        if (leaf == 1 && !HAS_AVX) c &= ~(bit_AVX | bit_FMA | bit_F16C);
        r[REG_RAX] = a, r[REG_RBX] = b, r[REG_RCX] = c, r[REG_RDX] = d, r[REG_RIP] += 2;
    }

    __attribute__((constructor)) static void start(void) {
        sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = answer, .sa_flags = SA_SIGINFO}, 0);
        if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0)) _exit(1);
    }
"""
AVX_VNNI, AVX2, SSE = (
    f"#define HAS_AVX {has_avx}\n#define HAS_VNNI {has_vnni}\n{HIDING}"
    for has_avx, has_vnni in [(1, 1), (1, 0), (0, 0)]
)
OWN = ""

# A faulty one: it says what a sound one says, and every float that it computes may be a step off.
ROUNDING_UP = """
    #include <fenv.h>
    __attribute__((constructor)) static void start(void) { fesetround(FE_UPWARD); }
"""


def rounding_up_once(file: Path) -> str:
    """The same fault, in each process that starts once the file is there."""
    check = f'if (!access("{file}", F_OK)) fesetround'
    return "#include <unistd.h>\n" + ROUNDING_UP.replace("fesetround", check)


def preload(source: str, library: Path) -> dict[str, str] | None:
    """The environment for such a process, unless this machine cannot run one."""
    compiler = ["cc", "-shared", "-fPIC", "-o", str(library), "-xc", "-", "-lm"]
    environment = {"LD_PRELOAD": str(library)}
    built = subprocess.run(compiler, input=source, text=True, check=platform.machine() == "x86_64")
    if built.returncode:
        return None
    return None if subprocess.run(["/bin/true"], env=environment).returncode else environment
