// Joins this network namespace (10.9.0.1) and another (10.9.0.2) by a link with a delay and a rate.
// Usage: delay_link NAMESPACE_FILE ROUND_TRIP_MS MBIT_S
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, QUEUE_LENGTH = 1 << 15 };
// A packet that would wait longer for the link is dropped.
static const double MAX_QUEUE_SECONDS = 0.25;

struct packet { double delivery_time; ssize_t length; char bytes[MTU]; };
static struct { struct packet packets[QUEUE_LENGTH]; size_t head, tail; double idle_time; } queues[2];

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int open_device(int host) {
    struct ifreq request = {.ifr_name = "delay0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request)) err(1, "/dev/net/tun");
    char command[200];
    sprintf(command, "ip address add 10.9.0.%d/24 dev delay0 && ip link set delay0 txqueuelen 20000 up && ip link set lo up", host);
    if (system(command)) errx(1, "%s failed", command);
    return device;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) errx(2, "usage: delay_link NAMESPACE_FILE ROUND_TRIP_MS MBIT_S");
    double delay = atof(arguments[2]) / 2e3, seconds_per_byte = 8 / (atof(arguments[3]) * 1e6);
    struct pollfd devices[2] = {{open_device(1), POLLIN}};
    if (setns(open(arguments[1], O_RDONLY), CLONE_NEWNET)) err(1, "%s", arguments[1]);
    devices[1] = (struct pollfd){open_device(2), POLLIN};
    for (;;) {
        int is_empty = queues[0].head == queues[0].tail && queues[1].head == queues[1].tail;
        is_empty ? poll(devices, 2, -1) : usleep(500);
        for (int side = 0; side < 2; side++) {
            typeof(queues[0]) *queue = &queues[side];
            double now = get_time();
            struct packet *packet;
            while (packet = &queue->packets[queue->tail % QUEUE_LENGTH],
                   (packet->length = read(devices[side].fd, packet->bytes, MTU)) > 0) {
                if (queue->idle_time > now + MAX_QUEUE_SECONDS || queue->tail - queue->head == QUEUE_LENGTH - 1) continue;
                queue->idle_time = (queue->idle_time > now ? queue->idle_time : now) + packet->length * seconds_per_byte;
                packet->delivery_time = queue->idle_time + delay;
                queue->tail++;
            }
            while (packet = &queue->packets[queue->head % QUEUE_LENGTH], queue->head != queue->tail && packet->delivery_time <= now) {
                if (write(devices[1 - side].fd, packet->bytes, packet->length) < 0) warn("write");
                queue->head++;
            }
        }
    }
}
