#include "bench/array/array_handshake.h"

#include "frontend/nbd/protocol.h"

namespace bootcache::bench {
namespace {

constexpr std::uint32_t kMaxOptionBytes = 64 * kKiB;
constexpr std::uint16_t kTransmissionFlags =
    nbd::kFlagHasFlags | nbd::kFlagReadOnly | nbd::kFlagCanMultiConn;

std::string read_name(ByteReader& reader) {
  return std::string(to_text(reader.read_bytes(reader.read_value<nbd::BigUint32>())));
}

class Handshake {
 public:
  Handshake(ByteStream& stream, ArrayModel& model) : stream_(stream), model_(model) {}

  Task<Result<NegotiatedExport>> run_handshake() {
    stream_.append_object(nbd::ServerGreeting{.flags = nbd::kHandshakeFlagFixedNewstyle});
    stream_.send_output();
    CO_TRY(co_await stream_.read_object<nbd::ClientGreeting>());
    while (!is_export_selected_) {
      co_await stream_.wait_until_sent();
      const auto header = CO_TRY(co_await stream_.read_object<nbd::OptionHeader>());
      if (header.magic != nbd::kOptionMagic || header.length > kMaxOptionBytes) {
        co_return make_error(ErrorCode::kInvalidArgument, "invalid NBD option header");
      }
      option_ = header.option;
      const ByteSpan data = CO_TRY(co_await stream_.read_bytes(header.length));
      const Status status = handle_option(data);
      stream_.send_output();
      CO_TRY(status);
    }
    co_return std::move(result_);
  }

 private:
  Status handle_option(ByteSpan data) {
    switch (option_) {
      case nbd::kOptionExportName:
        result_.source = TRY(model_.open_export(std::string(to_text(data))));
        stream_.append_object(nbd::ExportNameReply{result_.source.size_bytes, kTransmissionFlags});
        stream_.append_bytes(Bytes(nbd::kExportNamePaddingBytes));
        is_export_selected_ = true;
        break;
      case nbd::kOptionAbort:
        append_reply(nbd::kOptionReplyAck);
        return make_error(ErrorCode::kUnavailable, "the client aborted the handshake");
      case nbd::kOptionList:
        for (const std::string& name : model_.list_exports()) {
          append_reply(nbd::kOptionReplyServer, view_object_bytes(nbd::BigUint32(name.size())),
                       name);
        }
        append_reply(nbd::kOptionReplyAck);
        break;
      case nbd::kOptionInfo:
      case nbd::kOptionGo:
        append_reply(describe_export(ByteReader(data)));
        break;
      case nbd::kOptionStructuredReply:
        result_.has_structured_replies = true;
        append_reply(nbd::kOptionReplyAck);
        break;
      case nbd::kOptionListMetaContext:
      case nbd::kOptionSetMetaContext:
        append_reply(describe_contexts(ByteReader(data)));
        break;
      default:
        append_reply(nbd::kOptionErrorUnsupported);
    }
    return {};
  }

  // Both describe_ functions return the type of the option's final reply.
  std::uint32_t describe_export(ByteReader reader) {
    const std::string name = read_name(reader);
    if (reader.is_truncated()) return nbd::kOptionErrorInvalid;
    Result<ArrayModel::OpenExport> source = model_.open_export(name);
    if (!source) {
      return source.error().code == ErrorCode::kNotFound ? nbd::kOptionErrorUnknownExport
                                                         : nbd::kOptionErrorPlatform;
    }
    const nbd::ExportInfo info = {.size_bytes = source->size_bytes,
                                  .transmission_flags = kTransmissionFlags};
    append_reply(nbd::kOptionReplyInfo, view_object_bytes(info));
    result_.source = source.take_value();
    is_export_selected_ = option_ == nbd::kOptionGo;
    return nbd::kOptionReplyAck;
  }

  std::uint32_t describe_contexts(ByteReader reader) {
    const bool is_listing = option_ == nbd::kOptionListMetaContext;
    read_name(reader);
    const std::uint32_t query_count = reader.read_value<nbd::BigUint32>();
    bool is_match = is_listing && query_count == 0;
    for (std::uint32_t index = 0; index < query_count && !reader.is_truncated(); ++index) {
      const std::string query = read_name(reader);
      is_match |= query == nbd::kBaseAllocationContext || (is_listing && query == "base:");
    }
    if (reader.is_truncated() || !result_.has_structured_replies) return nbd::kOptionErrorInvalid;
    if (is_match) {
      const nbd::BigUint32 context_id = is_listing ? 0 : kAllocationContextId;
      append_reply(nbd::kOptionReplyMetaContext, view_object_bytes(context_id),
                   nbd::kBaseAllocationContext);
    }
    if (!is_listing) result_.has_allocation_context = is_match;
    return nbd::kOptionReplyAck;
  }

  void append_reply(std::uint32_t type, ByteSpan fields = {}, std::string_view name = {}) {
    stream_.append_object(
        nbd::OptionReplyHeader{.option = option_,
                               .type = type,
                               .length = static_cast<std::uint32_t>(fields.size() + name.size())});
    stream_.append_bytes(fields);
    stream_.append_bytes(to_bytes(name));
  }

  ByteStream& stream_;
  ArrayModel& model_;
  std::uint32_t option_ = 0;
  bool is_export_selected_ = false;
  NegotiatedExport result_;
};

}  // namespace

Task<Result<NegotiatedExport>> negotiate_export(ByteStream& stream, ArrayModel& model) {
  co_return co_await Handshake(stream, model).run_handshake();
}

}  // namespace bootcache::bench
