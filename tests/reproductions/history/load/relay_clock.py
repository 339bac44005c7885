"""The clock offset that lets a retention period pass during a run."""

import subprocess
import sys


class RelayClock:
    """Advances the monotonic clock of unchanged relays through LD_PRELOAD, so that days pass at
    once. Needs `cc`.
    """

    SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile int64_t *offset_s;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void initialize(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!offset_s) initialize();
    int result = real_clock_gettime(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += *offset_s;
    return result;
}

/* FUTEX_WAIT_BITSET takes an absolute monotonic deadline. */
long syscall(long number, ...) {
    if (!offset_s) initialize();
    long arguments[6];
    struct timespec deadline;
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    if (number == SYS_futex && (arguments[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET &&
        arguments[3]) {
        deadline = *(struct timespec *)arguments[3];
        deadline.tv_sec = deadline.tv_sec > *offset_s ? deadline.tv_sec - *offset_s : 0;
        arguments[3] = (long)&deadline;
    }
    return real_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3],
        arguments[4], arguments[5]);
}
"""

    def __init__(self, environment) -> None:
        library, self.offset_file = (
            environment.allocate_path("clock.so"),
            environment.allocate_path("offset"),
        )
        command = ["cc", "-shared", "-fPIC", "-O2", "-x", "c", "-o", library, "-"]
        subprocess.run(command, input=self.SOURCE, text=True, check=True)
        self.offset_s = 0
        self.offset_file.write_bytes(bytes(8))
        self.command_prefix = [
            "env",
            f"LD_PRELOAD={library}",
            f"CLOCK_OFFSET_FILE={self.offset_file}",
        ]

    def advance_hours(self, hours: int) -> None:
        self.offset_s += hours * 3600
        with self.offset_file.open("r+b") as file:
            file.write(self.offset_s.to_bytes(8, sys.byteorder))
