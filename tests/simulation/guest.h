#pragma once

#include "simulation/scenario.h"

namespace bootcache {

// One desktop and its user: boots, sends random requests, powers off and sometimes resets. It
// checks every reply against P1, P2, P3 and P5.
class Guest {
 public:
  // Runs until scenario.end_time, and then until a session has had no error.
  Guest(Scenario& scenario, SimulatedHost& host, std::string desktop_id);

  // Call it when the host has lost power. The guest starts again, with the same disk.
  void restart_after_power_loss();

  [[nodiscard]] const SimulatedHost& get_host() const { return host_; }
  [[nodiscard]] const std::string& get_desktop_id() const { return desktop_id_; }
  [[nodiscard]] bool is_finished() const { return task_.is_empty(); }

 private:
  enum class State { kAbsent, kReady, kResetting };

  Task<> run_sessions();
  Task<> prepare_desktop();
  Task<> run_session();
  Task<bool> open_and_identify_version(SimulatedClient& client);
  Task<> run_concurrent_requests(SimulatedClient& client);
  Task<> reconnect_during_writes(SimulatedClient& client);
  Task<> exit_during_requests(SimulatedClient& client);
  Task<> overwrite_interrupted_writes(SimulatedClient& client);
  Task<> check_reset_is_refused(TimePoint session_start_time);
  ByteRange draw_range();
  // The ranges do not overlap, so the order of their effects does not matter.
  std::vector<ByteRange> draw_disjoint_ranges(std::uint64_t max_count);

  // Returns std::nullopt after an error. Reports an unjustified error or a late reply.
  Task<std::optional<DiskReply>> run_request(SimulatedClient& client, DiskRequest request);
  void check_completion(const DiskRequest& request, TimePoint start_time, const Error* error);
  [[nodiscard]] bool is_error_justified(DiskRequest::Type type, TimePoint start_time) const;
  // Returns whether this host has had one of `impairments` since `start_time`.
  [[nodiscard]] bool has_fault_since(unsigned impairments, TimePoint start_time) const;
  Task<> read_and_check(SimulatedClient& client, ByteRange range);
  Task<> check_allocation(SimulatedClient& client, ByteRange range);
  Task<> modify_range(SimulatedClient& client, DiskRequest::Type type, ByteRange range);
  void check_sector(std::uint64_t sector_index, std::optional<SectorTag> actual_tag);
  void report_violation(std::string_view promise, std::string_view description);

  Scenario& scenario_;
  SimulatedHost& host_;
  std::string desktop_id_;
  const ImageModel* image_;
  State state_ = State::kAbsent;
  TimePoint reset_time_;
  bool has_session_failed_ = false;
  // The last index of current_version_history when the boot's first open was sent.
  std::optional<std::size_t> boot_history_index_;
  const ImageContent* booted_content_ = nullptr;
  WriteModel writes_;
  std::uint64_t next_sequential_offset_ = 0;
  std::vector<ByteRange> written_ranges_;
  std::vector<ByteRange> interrupted_ranges_;  // The previous client exited while writing these.
  TaskScope task_;
};

}  // namespace bootcache
