// gcc -O2 -mavx2: ns for one row and vector. s and p hold weights in registers, r sums a group of rows
// in 16 bits, o adds an offset first, and m keeps the wide sums in memory.
#include <immintrin.h>
#include <stdio.h>
#include <time.h>
typedef __m256i V;
enum{K=192,P=288};
static int X[P*K], OFF[K]; static V W[K*4], OUT[P*2];
static double now(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e9+t.tv_nsec;}
#define U _Pragma("GCC unroll 16")
#define KEEP(v) asm volatile("":"+x"(v))
#define B(m,k) _mm256_set1_epi32(x[m*K+o[k]])
/* weights in registers, n<=2 */
static inline __attribute__((always_inline)) void held(const int M,const int n){V one=_mm256_set1_epi16(1);
 for(int p=0;p<P;p+=M){V a[6][2];int*x=X+p*K;U for(int m=0;m<M;m++)a[m][0]=a[m][1]=_mm256_setzero_si256();
  for(int k=0;k<K;k+=n){long o[2]={OFF[k],OFF[k+n-1]};V w[4];U for(int j=0;j<2*n;j++){w[j]=W[2*k+j];KEEP(w[j]);}
   U for(int m=0;m<M;m++){V b=B(m,0),c=B(m,1);U for(int j=0;j<2;j++){V t=_mm256_maddubs_epi16(b,w[j]);if(n>1)t=_mm256_add_epi16(t,_mm256_maddubs_epi16(c,w[2+j]));a[m][j]=_mm256_add_epi32(a[m][j],_mm256_madd_epi16(t,one));KEEP(a[m][j]);}}}
  U for(int m=0;m<M;m++)OUT[2*(p+m)]=a[m][0],OUT[2*(p+m)+1]=a[m][1];}}
static V ONE;
static inline __attribute__((always_inline)) void run(const int M,const int n,const int off,const int mem){
 for(int p=0;p<P;p+=M){V a[6][2];int*x=X+p*K;volatile V*out=OUT+2*p;U for(int m=0;m<M;m++)a[m][0]=a[m][1]=_mm256_setzero_si256();V*w=W;
  for(int k=0;k<K;k+=n){V h[6][2];
   U for(int r=0;r<n;r++){long o[1]={OFF[k+r]};V u[2]={w[0],w[1]};KEEP(u[0]);KEEP(u[1]);w+=2;
    U for(int m=0;m<M;m++){V b=B(m,0);U for(int j=0;j<2;j++){V t=_mm256_maddubs_epi16(b,u[j]);h[m][j]=r?_mm256_add_epi16(h[m][j],t):off?_mm256_add_epi16(t,((volatile V*)w)[j]):t;KEEP(h[m][j]);}} if(!r&&off)w+=2;}
   U for(int m=0;m<M;m++)U for(int j=0;j<2;j++){V t;asm volatile("vpmaddwd %2,%1,%0":"=x"(t):"x"(h[m][j]),"m"(ONE));if(mem)asm volatile("vpaddd %1,%0,%0; vmovdqa %0,%1":"+x"(t),"+m"(out[2*m+j]));else{a[m][j]=_mm256_add_epi32(a[m][j],t);KEEP(a[m][j]);}}}
  if(!mem)U for(int m=0;m<M;m++)OUT[2*(p+m)]=a[m][0],OUT[2*(p+m)+1]=a[m][1];}}
#define ALL(F) F(s6,held(6,1)) F(s4,held(4,1)) F(p4,held(4,2)) F(p3,held(3,2)) F(r3,run(3,3,0,0)) F(r4,run(3,4,0,0)) F(r8,run(3,8,0,0)) F(o3,run(3,3,1,0)) F(o4,run(3,4,1,0)) F(o8,run(3,8,1,0)) F(m2,run(6,2,0,1)) F(m4,run(6,4,0,1)) F(mo3,run(6,3,1,1)) F(mo4,run(6,4,1,1)) F(mo8,run(6,8,1,1))
#define D(n,c) __attribute__((noinline)) void n(){c;asm volatile("":::"memory");}
ALL(D)
int main(){for(int i=0;i<K;i++)OFF[i]=i*5%K;for(int i=0;i<P*K;i++)X[i]=i*2654435761u;for(int i=0;i<K*32;i++)((int*)W)[i]=i*40503u*77777;ONE=_mm256_set1_epi16(1);asm volatile("":::"memory");double T[20]={0},t;int j;
 for(int r=0;r<300;r++){j=0;
#define R(n,c) t=now();for(int i=0;i<10;i++)n();T[j++]+=now()-t;
ALL(R)}
 j=0;
#define S(n,c) printf(#n " %.3f ",T[j++]/3000/P/K/2);
ALL(S) puts("");}
