/* An LD_PRELOAD library that applies the four int64 values in the file $CLOCK_OFFSET_FILE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct {
    int64_t offset_ms;     /* Added to CLOCK_REALTIME. */
    int64_t suspended_ms;  /* Subtracted from CLOCK_MONOTONIC. */
    int64_t sync_delay_ms; /* Added to each fsync. While it is negative, fsync blocks. */
    int64_t sync_errno;    /* If it is not 0, each fsync fails with it. */
} *faults;

__attribute__((constructor)) static void map_offset_file(void) {
    int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    faults = mmap(NULL, sizeof *faults, PROT_READ, MAP_SHARED, descriptor, 0);
    if (faults == MAP_FAILED) abort();
    close(descriptor);
}

static struct timespec add_milliseconds(struct timespec time, int64_t duration_ms) {
    int64_t time_ns = time.tv_sec * 1000000000 + time.tv_nsec + duration_ms * 1000000;
    return (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    if (!faults) return read_clock(clock_id, time);
    int64_t suspended_ms;
    int result;
    do {
        suspended_ms = faults->suspended_ms;
        result = read_clock(clock_id, time);
    } while (suspended_ms != faults->suspended_ms);
    if (result == 0 && clock_id == CLOCK_REALTIME) *time = add_milliseconds(*time, faults->offset_ms);
    if (result == 0 && clock_id == CLOCK_MONOTONIC) *time = add_milliseconds(*time, -suspended_ms);
    return result;
}

/* Converts an absolute timeout to the kernel's CLOCK_MONOTONIC. */
long syscall(long number, ...) {
    static long (*call_kernel)(long, ...);
    if (!call_kernel) call_kernel = dlsym(RTLD_NEXT, "syscall");
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    struct timespec timeout;
    if (faults && faults->suspended_ms && number == SYS_futex && arguments[3] &&
        ((int)arguments[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET &&
        ((struct timespec *)arguments[3])->tv_sec < 1L << 32) {
        timeout = add_milliseconds(*(struct timespec *)arguments[3], faults->suspended_ms);
        arguments[3] = (long)&timeout;
    }
    return call_kernel(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                       arguments[5]);
}

int clock_nanosleep(clockid_t clock_id, int flags, const struct timespec *time, struct timespec *rest) {
    static int (*sleep_on_clock)(clockid_t, int, const struct timespec *, struct timespec *);
    if (!sleep_on_clock) sleep_on_clock = dlsym(RTLD_NEXT, "clock_nanosleep");
    if (!faults || clock_id != CLOCK_MONOTONIC || !(flags & TIMER_ABSTIME))
        return sleep_on_clock(clock_id, flags, time, rest);
    struct timespec end_time = add_milliseconds(*time, faults->suspended_ms);
    return sleep_on_clock(clock_id, flags, &end_time, rest);
}

static int sync_descriptor(long number, int descriptor) {
    while (faults->sync_delay_ms < 0) usleep(20000);
    int64_t delay_ms = faults->sync_delay_ms, error_number = faults->sync_errno;
    if (delay_ms > 0) usleep(delay_ms * 1000);
    if (!error_number) return syscall(number, descriptor);
    errno = error_number;
    return -1;
}

int fsync(int descriptor) { return sync_descriptor(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_descriptor(SYS_fdatasync, descriptor); }

#include <arpa/inet.h>
/* With $FAULTY_PROXY_ADDRESS, a connection to an odd (peer) port goes to faulty_peer.py instead. */
int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    const char *proxy = getenv("FAULTY_PROXY_ADDRESS");
    if (!proxy || address->sa_family != AF_INET) return syscall(SYS_connect, descriptor, address, length);
    struct sockaddr_in target = *(const struct sockaddr_in *)address;
    if (ntohs(target.sin_port) % 2) {
        target.sin_port = htons(ntohs(target.sin_port) + 1000);
        target.sin_addr.s_addr = inet_addr(proxy);
    }
    return syscall(SYS_connect, descriptor, &target, length);
}
