// A projection that skips each pixel's zero bytes, beside the dense tile. gcc -O3 -march=icelake-server
#include <immintrin.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
typedef __m512i V;
#define EACH(i, n) _Pragma("GCC unroll 16") for (int i = 0; i < (n); i++)
#define INLINE static inline __attribute__((always_inline))
V weights[1 << 13], out[300 * 16];
uint8_t in[300 * 1280] __attribute__((aligned(64)));
double now() { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }

INLINE V products(V sum, V x, V w) { asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(x), "v"(w)); return sum; }

INLINE void dense(int P, int K, int Q) {
    for (int q = 0; q < Q; q++) for (int p = 0; p < P; p += 6) {
        V s[6][4] = {0}, *w = weights + q * K;
        for (int k = 0; k < K; k += 4, w += 4) EACH(m, 6) {
            V x = _mm512_set1_epi32(*(int *)(in + (p + m) * K + k));
            EACH(n, 4) s[m][n] = products(s[m][n], x, w[n]);
        }
        EACH(m, 6) EACH(n, 4) out[(p + m) * 16 + 4 * q + n] = s[m][n];
    }
}

INLINE void sparse(int P, int K, int Q, int B) {
    static uint8_t values[2][1400], bytes[64] __attribute__((aligned(64)));
    static uint16_t rows[2][1400], count[2], steps[64] __attribute__((aligned(64)));
    EACH(i, 64) steps[i] = i * Q * 8;
    for (int first = 0; first < K; first += B) for (int p = 0; p <= P; p++) {
        int c = 0;
        for (int k = first; k < first + B && k < K; k += 64) {
            V x = _mm512_loadu_si512(in + p * K + k);
            uint64_t m = _mm512_test_epi8_mask(x, x);
            _mm512_storeu_si512(values[p & 1] + c, _mm512_maskz_compress_epi8(m, x));
            EACH(h, 2) {
                V at = _mm512_add_epi16(((V *)steps)[h], _mm512_set1_epi16(k * Q * 8));
                _mm512_storeu_si512(rows[p & 1] + c, _mm512_maskz_compress_epi16(m >> 32 * h, at));
                c += __builtin_popcount(m >> 32 * h);
            }
        }
        count[p & 1] = c;
        if (!p) continue;
        V s[16], *o = out + (p - 1) * 16;
        EACH(n, 4 * Q) s[n] = o[n];
        for (int i = 0, e = ~p & 1; i < count[e]; i += 4) {
            V x = _mm512_set1_epi32(*(int *)(values[e] + i)), *r[4];
            EACH(j, 4) r[j] = (V *)((uint64_t *)weights + rows[e][i + j]);
            EACH(q, Q) {
                V a = _mm512_unpacklo_epi8(r[0][q], r[1][q]), b = _mm512_unpackhi_epi8(r[0][q], r[1][q]);
                V c = _mm512_unpacklo_epi8(r[2][q], r[3][q]), d = _mm512_unpackhi_epi8(r[2][q], r[3][q]);
                V w[4] = {_mm512_unpacklo_epi16(a, c), _mm512_unpackhi_epi16(a, c), _mm512_unpacklo_epi16(b, d), _mm512_unpackhi_epi16(b, d)};
                EACH(n, 4) s[4 * q + n] = products(s[4 * q + n], x, w[n]);
            }
        }
        EACH(n, 4 * Q) o[n] = s[n];
    }
}

INLINE void compare(int P, int K, int Q, int percent) {
    double t[4] = {0}, a;
    for (int turn = 0; turn < 200; turn++) {
        for (int i = 0; i < P * K; i++) in[i] = rand() % 100 < percent;
        a = now(); dense(P, K, Q); t[0] += now() - a;
        a = now(); sparse(P, K, Q, K); t[1] += now() - a;
        a = now(); sparse(P, K, Q, 384); t[2] += now() - a;
        a = now(); sparse(P, K, Q, 192); t[3] += now() - a;
    }
    printf("%d pixels, %d to %d, %d%%: dense %.1f us; sparse whole %.2f, by 384 %.2f, by 192 %.2f\n", P, K, 64 * Q, percent, t[0] / 200, t[1] / t[0], t[2] / t[0], t[3] / t[0]);
}

int main() { for (int i = 0; i < sizeof weights; i++) ((char *)weights)[i] = rand(); compare(48, 1152, 3, 22); compare(48, 1152, 3, 40); compare(198, 704, 2, 27); compare(78, 1280, 4, 18); compare(288, 704, 2, 24); }
