#include "node/transfer_status.h"

#include "cluster/rpc/json_method.h"

namespace bootcache {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TransferStatus, catalog_sequence_number,
                                                offered_block_count, pending_node_names,
                                                unreachable_node_names)

namespace {

constexpr const char* kTransferStatusMethod = "get_transfer_status";

Task<Result<std::string>> encode_status(TransferStatus status) { co_return encode_json(status); }

}  // namespace

Task<Result<TransferStatus>> fetch_transfer_status(EventLoop& loop, Network& network,
                                                   NetworkAddress node_address) {
  co_return decode_json_reply<TransferStatus>(co_await call_method(
      loop, network, std::move(node_address), {.method = kTransferStatusMethod}));
}

void add_transfer_status_method(MethodTable& methods, Function<TransferStatus()> get_status) {
  methods[kTransferStatusMethod] = [get_status =
                                        std::move(get_status)](const std::string&) mutable {
    return encode_status(get_status());
  };
}

}  // namespace bootcache
