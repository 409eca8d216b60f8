// Tests whether a second process can continue a FUSE session with libfuse's low-level API.
#define FUSE_USE_VERSION 34
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <linux/fuse.h>
#include <sys/mount.h>
#include <sys/statvfs.h>
#include <sys/wait.h>

#include "common.h"

static void serve_session(int device, bool injects_init) {
  const char* argument_list[] = {"libfuse_resume"};
  fuse_args arguments = FUSE_ARGS_INIT(1, const_cast<char**>(argument_list));
  const fuse_lowlevel_ops operations{};  // libfuse answers STATFS by default.
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, nullptr);
  fuse_session_mount(session, ("/dev/fd/" + std::to_string(device)).c_str());
  if (injects_init) {
    // The kernel rejects the reply with ENOENT, which libfuse ignores. Without the original
    // FUSE_MAX_PAGES, libfuse shrinks its buffer and read() fails with EINVAL.
    struct {
      fuse_in_header header{.len = sizeof(fuse_in_header) + sizeof(fuse_init_in),
                            .opcode = FUSE_INIT,
                            .unique = 1ULL << 62};
      fuse_init_in body{.major = 7, .minor = 31, .flags = FUSE_MAX_PAGES};
    } request;
    const fuse_buf buffer{.size = sizeof request, .mem = &request};
    fuse_session_process_buf(session, &buffer);
  }
  _exit(fuse_session_loop(session));
}

int main(int argc, char** argv) {
  if (argc != 2) exit_with_error("usage: libfuse_resume MOUNT_POINT");
  const int device = check_call(open("/dev/fuse", O_RDWR), "/dev/fuse");
  const std::string options =
      "fd=" + std::to_string(device) + ",rootmode=40000,user_id=0,group_id=0";
  check_call(mount("test", argv[1], "fuse", MS_RDONLY, options.c_str()), "mount");
  for (const std::string step : {"first process", "restart", "restart with injected INIT"}) {
    const pid_t server = fork();
    if (server == 0) serve_session(device, step.ends_with("INIT"));
    struct statvfs status;
    printf("%s: %s\n", step.c_str(), statvfs(argv[1], &status) == 0 ? "ok" : strerror(errno));
    kill(server, SIGKILL);
    waitpid(server, nullptr, 0);
  }
  umount2(argv[1], MNT_DETACH);
}
