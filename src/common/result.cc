#include "common/result.h"

#include <system_error>

namespace bootcache {
namespace {

ErrorCode classify_error_number(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
    case EADDRINUSE:
      return ErrorCode::kAlreadyExists;
    case EACCES:
    case EPERM:
    case EROFS:
      return ErrorCode::kPermissionDenied;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return ErrorCode::kNoSpace;
    case EOPNOTSUPP:
      return ErrorCode::kUnsupported;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    case EADDRNOTAVAIL:
    case ECONNREFUSED:
    case ECONNRESET:
    case EHOSTUNREACH:
    case ENETUNREACH:
    case ENOTCONN:
    case EPIPE:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kIoError;
  }
}

}  // namespace

Failure make_system_error(int error_number, std::string_view operation) {
  return make_error(classify_error_number(error_number), "{}: {}", operation,
                    std::generic_category().message(error_number));
}

}  // namespace bootcache
