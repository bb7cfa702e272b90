// One core's multiply-adds a second in floats and in bf16, and the order in which each instruction sums.
//
// gcc -O2 -march=sapphirerapids 4251-instructions.c -lm && ./a.out
#include <immintrin.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double now(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec + 1e-9 * t.tv_nsec; }
static float wide(uint16_t x) { uint32_t w = x << 16; float f; memcpy(&f, &w, 4); return f; }
static uint16_t drawn(void) { float f = (drand48() - .5) * exp(8 * drand48() - 4); uint32_t w; memcpy(&w, &f, 4); return w >> 16; }
#define TWELVE(op) asm volatile(".irp n,0,1,2,3,4,5,6,7,8,9,10,11\n" op " %%zmm14,%%zmm15,%%zmm\\n\n.endr" :::)
#define RATE(name, each, body) { double t = now(); for (int i = 0; i < 3000000; i++) { body; } printf("%s %.0f G/s  ", name, 3e-3 * each / (now() - t)); }

int main(void) {
    if (syscall(SYS_arch_prctl, 0x1023, 18)) return puts("no AMX");
    struct { uint8_t palette, row, unused[14]; uint16_t bytes[16]; uint8_t rows[16]; } shape = {1};
    for (int i = 0; i < 8; i++) shape.bytes[i] = 64, shape.rows[i] = 16;
    asm volatile("ldtilecfg %0" ::"m"(shape));
    static uint16_t a[16][32], b[16][32];
    static float start[16][16], tile[16][16], vector[16];
    long total = 0, amx_chain = 0, amx_halves = 0, vector_chain = 0;
    for (int trial = 0; trial < 2000; trial++) {
        for (int i = 0; i < 512; i++) a[i / 32][i % 32] = drawn(), b[i / 32][i % 32] = drawn(), start[i / 32][i % 16] = wide(drawn()) * 1.2345f;
        asm volatile("" ::: "memory");
        _tile_loadd(0, start, 64); _tile_loadd(4, a, 64); _tile_loadd(5, b, 64); _tile_dpbf16ps(0, 4, 5); _tile_stored(0, tile, 64);
        asm volatile("" ::: "memory");
        for (int m = 0; m < 16; m++) {
            __m512 sum = _mm512_loadu_ps(start[m]);
            for (int k = 0; k < 16; k++) sum = _mm512_dpbf16_ps(sum, (__m512bh)_mm512_set1_epi32(a[m][2 * k] | a[m][2 * k + 1] << 16), (__m512bh)_mm512_loadu_si512(b[k]));
            _mm512_storeu_ps(vector, sum);
            for (int n = 0; n < 16; n++, total++) {
                float chain = start[m][n], halves[2] = {0, 0};
                for (int k = 0; k < 16; k++)
                    for (int odd = 1; odd >= 0; odd--) {
                        float x = wide(a[m][2 * k + odd]), w = wide(b[k][2 * n + odd]);
                        chain = fmaf(x, w, chain), halves[odd] = fmaf(x, w, halves[odd]);
                    }
                amx_chain += tile[m][n] == chain, vector_chain += vector[n] == chain;
                amx_halves += tile[m][n] == start[m][n] + (halves[0] + halves[1]);
            }
        }
    }
    printf("of %ld sums: vdpbf16ps is one chain in %ld, AMX is one chain in %ld, and two halves in %ld\n", total, vector_chain, amx_chain, amx_halves);
    for (int round = 0; round < 3; round++, puts("")) {
        asm volatile("vzeroall");
        RATE("floats", 12 * 16, TWELVE("vfmadd231ps"));
        RATE("vdpbf16ps", 12 * 32, TWELVE("vdpbf16ps"));
        RATE("AMX", 4 * 8192, _tile_dpbf16ps(0, 4, 5); _tile_dpbf16ps(1, 4, 5); _tile_dpbf16ps(2, 4, 5); _tile_dpbf16ps(3, 4, 5));
    }
}
