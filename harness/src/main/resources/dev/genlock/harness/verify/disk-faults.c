// Preloaded into a node, this tears one write or fails one sync. DiskFaults.java sets the fault in
// a shared file, which outlives the process.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// The order and the layout equal those in DiskFaults.java.
enum state { IDLE, TEAR_ARMED, TEARING, TORN, SYNC_ARMED, SYNC_PENDING, SYNC_FAILED, REWRITTEN };

struct control {
  int32_t state;
  int32_t keeps_suffix;
  double tear_fraction;
  // The bytes that the failed sync left only in the page cache, and that were not written since.
  int64_t lost_inode, lost_start, lost_end;
  char path_pattern[PATH_MAX];
};

static struct control *control;
static ssize_t (*next_write)(int, const void *, size_t);
static ssize_t (*next_pwrite)(int, const void *, size_t, off_t);

__attribute__((constructor)) static void map_control_file(void) {
  next_write = dlsym(RTLD_NEXT, "write");
  next_pwrite = dlsym(RTLD_NEXT, "pwrite");
  const char *path = getenv("DISK_FAULT_FILE");
  int fd = path ? open(path, O_RDWR) : -1;
  if (fd >= 0) {
    void *memory = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    control = memory == MAP_FAILED ? NULL : memory;
    close(fd);
  }
}

static int get_state(void) {
  return control ? __atomic_load_n(&control->state, __ATOMIC_ACQUIRE) : IDLE;
}

static int change_state(int expected, int next) {
  return __sync_bool_compare_and_swap(&control->state, expected, next);
}

static int64_t get_inode(int fd) {
  struct stat status;
  return fstat(fd, &status) == 0 && S_ISREG(status.st_mode) ? (int64_t)status.st_ino : -1;
}

static int matches_pattern(int fd) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && fnmatch(control->path_pattern, path, 0) == 0;
}

static int is_preallocation(const char *buffer, size_t length) {
  return buffer[0] == 0 && memcmp(buffer, buffer + 1, length - 1) == 0;
}

// An offset of -1 is the file's position.
static void intercept_write(int fd, const char *buffer, size_t length, off_t offset) {
  int state = get_state();
  if ((state != TEAR_ARMED && state != SYNC_ARMED && state != SYNC_FAILED) || length == 0 ||
      !matches_pattern(fd)) {
    return;
  }
  off_t start = offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset;
  off_t end = start + length;
  if (state == TEAR_ARMED && change_state(TEAR_ARMED, TEARING)) {
    size_t split = length * control->tear_fraction;
    if (control->keeps_suffix) {
      next_pwrite(fd, buffer + split, length - split, start + split);
    } else {
      next_pwrite(fd, buffer, split, start);
    }
    change_state(TEARING, TORN);
    // The call never returns, so nothing acknowledges the write before the process is killed.
    for (;;) {
      pause();
    }
  } else if (state == SYNC_ARMED && !is_preallocation(buffer, length)) {
    control->lost_inode = get_inode(fd);
    control->lost_start = start;
    control->lost_end = end;
    change_state(SYNC_ARMED, SYNC_PENDING);
  } else if (state == SYNC_FAILED && get_inode(fd) == control->lost_inode &&
             start <= control->lost_start && end > control->lost_start) {
    control->lost_start = end;
  }
}

static int intercept_sync(int fd, long system_call) {
  int state = get_state();
  if ((state == SYNC_PENDING || state == SYNC_FAILED) && get_inode(fd) == control->lost_inode) {
    if (change_state(SYNC_PENDING, SYNC_FAILED)) {
      errno = EIO;
      return -1;
    }
    if (control->lost_start >= control->lost_end) {
      change_state(SYNC_FAILED, REWRITTEN);
    }
  }
  return syscall(system_call, fd);
}

ssize_t write(int fd, const void *buffer, size_t length) {
  intercept_write(fd, buffer, length, -1);
  return next_write ? next_write(fd, buffer, length) : syscall(SYS_write, fd, buffer, length);
}

ssize_t pwrite(int fd, const void *buffer, size_t length, off_t offset) {
  intercept_write(fd, buffer, length, offset);
  return next_pwrite(fd, buffer, length, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t length, off64_t offset) {
  return pwrite(fd, buffer, length, offset);
}

int fsync(int fd) { return intercept_sync(fd, SYS_fsync); }

int fdatasync(int fd) { return intercept_sync(fd, SYS_fdatasync); }
