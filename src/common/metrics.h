#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <map>
#include <memory>
#include <string>

#include "common/function.h"
#include "common/intrusive_list.h"

namespace prometheus {
class Registry;
}

namespace bootcache {

using prometheus::Counter;
using prometheus::Gauge;
using prometheus::Histogram;
using MetricLabels = std::map<std::string, std::string>;

// The Prometheus metrics of one daemon. Adding the same name and labels again returns the same
// metric. Updates are thread-safe but contended, so a cache hit path keeps its own counts and
// copies them in a collector.
class Metrics {
 public:
  struct Collector : IntrusiveListHook {
    Callback update_metrics;
  };

  Metrics();
  ~Metrics();

  Counter& add_counter(const std::string& name, const std::string& help,
                       const MetricLabels& labels = {});
  Gauge& add_gauge(const std::string& name, const std::string& help,
                   const MetricLabels& labels = {});
  // The buckets span 100 microseconds to 100 seconds.
  Histogram& add_duration_histogram(const std::string& name, const std::string& help,
                                    const MetricLabels& labels = {});

  // Calls `update_metrics` before each export, until the result is destroyed. This function and
  // the two exports run on the daemon's main loop.
  [[nodiscard]] std::unique_ptr<Collector> add_collector(Callback update_metrics);

  // Returns the Prometheus text format.
  std::string export_text();
  // Returns each counter and gauge, keyed as in the text format: name{label="value"}.
  std::map<std::string, double> export_values();

 private:
  void run_collectors();

  std::unique_ptr<prometheus::Registry> registry_;
  IntrusiveList<Collector> collectors_;
};

// For collectors: raises `counter` to `total`.
inline void set_counter_total(Counter& counter, double total) {
  counter.Increment(total - counter.Value());
}

// Returns the sum of the series of metric `name` whose labels contain the text `label`. `values` is
// keyed like the result of Metrics::export_values.
double sum_metric(const std::map<std::string, double>& values, std::string_view name,
                  std::string_view label = "");

}  // namespace bootcache
