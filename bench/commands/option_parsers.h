#pragma once

#include <CLI/CLI.hpp>

#include "bench/workload/workload.h"

// Command-line options that several programs share. Include it only from .cc files.

namespace bootcache::bench {

CLI::Validator require_one_of(std::span<const std::string_view> names);

template <typename T>
T require_parsed(const std::string& option_name, Result<T> result) {
  if (!result) throw CLI::ValidationError(option_name, result.error().message);
  return result.take_value();
}

void add_size_option(CLI::App& app, const std::string& name, std::uint64_t& size_bytes,
                     std::uint64_t min_bytes, const std::string& help);

// `duration` is a Duration, or a double that holds seconds.
template <typename T>
CLI::Option* add_duration_option(CLI::App& app, const std::string& name, T& duration,
                                 const std::string& help) {
  const auto store_duration = [name, &duration](const std::string& text) {
    const Duration value = require_parsed(name, parse_duration(text));
    if constexpr (std::is_same_v<T, double>) {
      duration = to_seconds(value);
    } else {
      duration = value;
    }
  };
  return app.add_option_function<std::string>(name, store_duration, help)->type_name("DURATION");
}

template <typename T>
void add_number_option(CLI::App& app, const std::string& name, T& number, std::pair<T, T> range,
                       const std::string& help) {
  app.add_option(name, number, help)->check(CLI::Range(range.first, range.second).description(""));
}

void add_traces_directory_option(CLI::App& app, std::string& directory);

void add_workload_options(CLI::App& command, WorkloadOptions& options,
                          std::string& traces_directory);

}  // namespace bootcache::bench
