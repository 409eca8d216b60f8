#include "common/metrics.h"

#include <fmt/format.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace bootcache {
namespace {

std::string format_series_name(const std::string& name, const prometheus::ClientMetric& metric) {
  std::string labels;
  for (const auto& label : metric.label) {
    labels += fmt::format("{}{}=\"{}\"", labels.empty() ? "" : ",", label.name, label.value);
  }
  return labels.empty() ? name : fmt::format("{}{{{}}}", name, labels);
}

}  // namespace

Metrics::Metrics() : registry_(std::make_unique<prometheus::Registry>()) {}

Metrics::~Metrics() = default;

Counter& Metrics::add_counter(const std::string& name, const std::string& help,
                              const MetricLabels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(*registry_).Add(labels);
}

Gauge& Metrics::add_gauge(const std::string& name, const std::string& help,
                          const MetricLabels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(*registry_).Add(labels);
}

Histogram& Metrics::add_duration_histogram(const std::string& name, const std::string& help,
                                           const MetricLabels& labels) {
  const Histogram::BucketBoundaries boundaries = {1e-4, 3e-4, 1e-3, 3e-3, 0.01, 0.03, 0.1,
                                                  0.3,  1,    3,    10,   30,   100};
  return prometheus::BuildHistogram()
      .Name(name)
      .Help(help)
      .Register(*registry_)
      .Add(labels, boundaries);
}

std::unique_ptr<Metrics::Collector> Metrics::add_collector(Callback update_metrics) {
  auto collector = std::make_unique<Collector>();
  collector->update_metrics = std::move(update_metrics);
  collectors_.push_back(*collector);
  return collector;
}

void Metrics::run_collectors() {
  for (Collector& collector : collectors_) collector.update_metrics();
}

std::string Metrics::export_text() {
  run_collectors();
  return prometheus::TextSerializer().Serialize(registry_->Collect());
}

std::map<std::string, double> Metrics::export_values() {
  run_collectors();
  std::map<std::string, double> values;
  for (const prometheus::MetricFamily& family : registry_->Collect()) {
    if (family.type == prometheus::MetricType::Histogram) continue;
    for (const prometheus::ClientMetric& metric : family.metric) {
      values[format_series_name(family.name, metric)] =
          family.type == prometheus::MetricType::Counter ? metric.counter.value
                                                         : metric.gauge.value;
    }
  }
  return values;
}

double sum_metric(const std::map<std::string, double>& values, std::string_view name,
                  std::string_view label) {
  double sum = 0;
  for (const auto& [key, value] : values) {
    if (std::string_view(key).substr(0, key.find('{')) != name) continue;
    if (key.find(label, name.size()) != std::string::npos) sum += value;
  }
  return sum;
}

}  // namespace bootcache
