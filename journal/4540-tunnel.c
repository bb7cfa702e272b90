// A mirror with a delay: each packet comes back with its addresses swapped. tunnel DEVICE ONE_WAY_US JITTER_US MBIT
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
struct packet { double due; int length; struct packet *next; char bytes[]; };
struct way { struct packet *first, *last; double free_at, last_due; } ways[2];
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int count, char **words) {
    double delay = atof(words[2]) / 1e6, jitter = atof(words[3]) / 1e6, mbit = atof(words[4]);
    int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), has_begun = 0;
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strcpy(request.ifr_name, words[1]);
    if (ioctl(fd, TUNSETIFF, &request)) return 1;
    prctl(PR_SET_TIMERSLACK, 1);
    static char in[65536], swap[4], listens[65536];
    for (;;) {
        int length = read(fd, in, sizeof in);
        double time = now(), wait = 1;
        if (length > 40) {
            if (length > 1400 && !has_begun++) printf("%f\n", time), fflush(stdout);
            unsigned char *tcp = (unsigned char *)in + 20;
            int port = tcp[2] * 256 + tcp[3];
            listens[port] |= tcp[13] == 2;
            struct way *way = &ways[listens[port]];
            if (way->free_at < time + 0.05) {
                memcpy(swap, in + 12, 4), memcpy(in + 12, in + 16, 4), memcpy(in + 16, swap, 4);
                way->free_at = fmax(way->free_at, time) + (mbit ? length * 8e-6 / mbit : 0);
                struct packet *it = malloc(sizeof *it + length);
                way->last_due = fmax(way->last_due, way->free_at + delay - jitter * log(1 - drand48()));
                *it = (struct packet){way->last_due, length};
                memcpy(it->bytes, in, length);
                *(way->first ? &way->last->next : &way->first) = it, way->last = it;
            }
        }
        for (struct way *way = ways; way < ways + 2; way++) {
            for (struct packet *it; (it = way->first) && it->due <= time; free(it))
                way->first = it->next, (void)!write(fd, it->bytes, it->length);
            if (way->first) wait = fmin(wait, way->first->due - time);
        }
        if (length < 0) ppoll(&(struct pollfd){fd, POLLIN}, 1, &(struct timespec){0, fmin(wait, 0.9) * 1e9}, 0);
    }
}
