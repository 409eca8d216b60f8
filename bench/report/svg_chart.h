#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

// Charts as SVG documents that need no style sheet or script. Every text argument is escaped.

namespace bootcache::bench {

inline constexpr std::string_view kBlue = "#2563eb";
inline constexpr std::string_view kOrange = "#ea7317";
inline constexpr std::string_view kRed = "#dc2626";
inline constexpr std::string_view kGray = "#5b677a";

struct ChartHeading {
  std::string title;
  std::string subtitle;
};

// A linear axis from zero.
struct Axis {
  double maximum = 0;
  std::string label;
  bool is_integral = false;
};

struct Point {
  double x = 0;
  double y = 0;
};

struct Bar {
  double value = 0;
  std::string label;
  std::string value_text;
  std::string_view color = kBlue;
};

// Returns the least of 1, 2 or 5 times a power of ten that divides `range` into at most
// `max_step_count` steps.
double choose_step(double range, int max_step_count);

// Returns a chart with one labeled row for each of at most ten `bars`.
std::string format_bar_list(const ChartHeading& heading, std::span<const Bar> bars);

// A chart with two axes. Coordinates are in the axes' units, and later marks cover earlier ones.
class SvgChart {
 public:
  SvgChart(ChartHeading heading, const Axis& x_axis, const Axis& y_axis);

  // Bar i spans [i, i + 1) * `bar_width`. Its label and value text are its tooltip.
  void add_bars(std::span<const Bar> bars, double bar_width);
  // Value i is the mean over [i, i + 1).
  void add_area(std::span<const double> values, std::string_view color, std::string_view label);
  void add_points(std::span<const Point> points, std::string_view color);
  void add_horizontal_marker(double y, std::string_view label = "");
  // Shades the range, or draws a line if it is empty.
  void add_vertical_marker(double start_x, double end_x, std::string_view label,
                           std::string_view color);

  [[nodiscard]] std::string format_svg() const;

 private:
  [[nodiscard]] Point convert_to_pixels(Point point) const;
  void add_x_axis(const Axis& axis);
  void add_y_axis(const Axis& axis);

  ChartHeading heading_;
  Point maximum_ = {1, 1};
  std::string marks_;
  std::string marker_labels_;
  std::size_t vertical_marker_count_ = 0;
  double legend_width_ = 0;  // In pixels.
};

}  // namespace bootcache::bench
