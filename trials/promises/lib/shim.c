// Loaded into each node with LD_PRELOAD. The file that $DIALS names holds three numbers of 64 bits, which may change at any time:
// milliseconds to add to the time of day, what fsync does (enum below), and milliseconds to add to the monotonic clock after a boot or a suspension.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { WORKS, HANGS, FAILS };
struct dials { int64_t clock_millis, sync, monotonic_millis; };

static struct dials none;
static volatile struct dials *dials = &none;

#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = real_dlsym()(RTLD_NEXT, #name); real; })

static __typeof__(dlsym) *real_dlsym(void) { return dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34"); }

__attribute__((constructor)) static void begin(void) {
  int fd = open(getenv("DIALS"), O_RDONLY);
  if (fd < 0 || (dials = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, fd, 0)) == MAP_FAILED) abort();
  close(fd);
}

static struct timespec shifted(struct timespec time, int64_t millis) {
  int64_t nanos = time.tv_nsec + millis % 1000 * 1000000 + 1000000000;
  return (struct timespec){time.tv_sec + millis / 1000 - 1 + nanos / 1000000000, nanos % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = REAL(clock_gettime)(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) *time = shifted(*time, dials->clock_millis);
  if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_MONOTONIC_RAW)) *time = shifted(*time, dials->monotonic_millis);
  return result;
}

// Java's foreign calls look a function up in the C library itself, and would pass this one by.
void *dlsym(void *restrict library, const char *restrict name) {
  return library != RTLD_NEXT && strcmp(name, "clock_gettime") == 0 ? (void *) clock_gettime : real_dlsym()(library, name);
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

// The kernel keeps the true time, so a deadline is shifted back. No monotonic deadline is as large as one by the time of day.
int pthread_cond_timedwait(pthread_cond_t *restrict condition, pthread_mutex_t *restrict mutex, const struct timespec *restrict until) {
  struct timespec really = shifted(*until, until->tv_sec > 1000000000 ? -dials->clock_millis : -dials->monotonic_millis);
  return REAL(pthread_cond_timedwait)(condition, mutex, &really);
}

static int may_sync(void) {
  while (dials->sync == HANGS) usleep(5000);
  if (dials->sync == FAILS) errno = EIO;
  return dials->sync != FAILS;
}

int fsync(int fd) { return may_sync() ? REAL(fsync)(fd) : -1; }
int fdatasync(int fd) { return may_sync() ? REAL(fdatasync)(fd) : -1; }
