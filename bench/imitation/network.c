/* network NS_A_PACKET NS_A_BYTE DELAY_US MB_A_SECOND: a link that costs its machine's own core.
 *
 * It carries the packets of the device dear0 over eth0, by UDP. Both ends burn processor time for each, and it is
 * delivered no sooner than the link's rate and delay allow. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "clock.h"

enum { IP_HEADER = 20, DESTINATION_AT = 16 };

/* Machines' monotonic clocks differ, so times are of the day. */
static struct { int64_t due; uint8_t ip[65536]; } in, out;

int main(int argc, char **argv)
{
    int tun = open("/dev/net/tun", O_RDWR), udp = socket(AF_INET, SOCK_DGRAM, 0), room = 32 << 20;
    struct ifreq name = {.ifr_name = "dear0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    struct sockaddr_in at = {.sin_family = AF_INET, .sin_port = htons(4789)};
    if (argc != 5 || ioctl(tun, TUNSETIFF, &name) || setsockopt(udp, SOL_SOCKET, SO_BINDTODEVICE, "eth0", 5) ||
        setsockopt(udp, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room) || bind(udp, (void *)&at, sizeof at))
        err(1, "cannot start");
    prctl(PR_SET_TIMERSLACK, 1);
    double a_packet = atof(argv[1]), a_byte = atof(argv[2]), rate = atof(argv[4]) / 1000;
    int64_t delay = 1000 * atof(argv[3]), sending = 0, receiving = 0;
    /* One arrival waits here until it is due, and the later ones in the socket. */
    for (long held = 0;;) {
        int64_t left = held > 0 ? in.due - now(CLOCK_REALTIME) : 0;
        if (held > 0 && left <= 0) {
            burn(a_packet + held * a_byte);
            (void)!write(tun, in.ip, held);
            held = 0;
        }
        struct pollfd ends[2] = {{tun, POLLIN, 0}, {held > 0 ? -1 : udp, POLLIN, 0}};
        ppoll(ends, 2, held > 0 ? &(struct timespec){left / SECOND, left % SECOND} : NULL, NULL);
        if (ends[1].revents && (held = read(udp, &in, sizeof in) - (long)sizeof in.due) > 0) {
            receiving += (int64_t)(held / rate);
            in.due = receiving = later(receiving, in.due);
        }
        long length = ends[0].revents ? read(tun, out.ip, sizeof out.ip) : 0;
        if (length >= IP_HEADER && out.ip[0] >> 4 == 4) {
            sending = later(sending, now(CLOCK_REALTIME)) + (int64_t)(length / rate);
            burn(a_packet + length * a_byte);
            memcpy(&at.sin_addr, out.ip + DESTINATION_AT, sizeof at.sin_addr);
            out.due = later(sending, now(CLOCK_REALTIME)) + delay;
            sendto(udp, &out, sizeof out.due + length, 0, (void *)&at, sizeof at);
        }
    }
}
