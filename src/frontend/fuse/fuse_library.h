#pragma once

#define FUSE_USE_VERSION 35  // NOLINT(cppcoreguidelines-macro-usage)
#include <fuse_lowlevel.h>

#include <array>
#include <memory>
#include <string>

#include "common/result.h"

namespace bootcache {

using FuseSessionHandle = std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)>;

// `mount_point` is a directory, or /dev/fd/N for a mounted descriptor that the result then owns.
// Destroying the result does not unmount. libfuse prints the cause of a failure to stderr.
inline Result<FuseSessionHandle> open_fuse_session(const std::string& mount_point,
                                                   std::string options,
                                                   const fuse_lowlevel_ops& operations,
                                                   void* user_data) {
  std::string program = "bootcache";
  options.insert(0, "-o");
  std::array argument_list{program.data(), options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_list.size(), argument_list.data());
  FuseSessionHandle session(
      fuse_session_new(&arguments, &operations, sizeof(operations), user_data),
      fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  if (session && fuse_session_mount(session.get(), mount_point.c_str()) == 0) return session;
  return make_error(ErrorCode::kIoError, "cannot mount '{}'", mount_point);
}

}  // namespace bootcache
