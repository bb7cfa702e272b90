#include <signal.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>
int nap; void y(int s){usleep(nap);}
int main(int c,char**v){int u=atoi(v[1]); nap=atoi(v[2]); signal(SIGALRM,y); struct itimerval t={{0,u},{0,u}}; setitimer(ITIMER_REAL,&t,0); for(;;);}
