#include "bench/report/svg_chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "bench/report/markup.h"

namespace bootcache::bench {
namespace {

// In pixels: the whole chart, and the edges of its plot area.
constexpr double kWidth = 600;
constexpr double kHeight = 350;
constexpr double kPadding = 24;
constexpr double kLeft = 68;
constexpr double kRight = kWidth - kPadding;
constexpr double kTop = 100;
constexpr double kBottom = kHeight - 56;

constexpr std::string_view kTextColor = "#0f172a";
constexpr std::string_view kGridColor = "#e2e8f0";

struct TextStyle {
  std::string_view anchor = "start";
  std::string_view color = kGray;
  int size = 12;
  int weight = 400;
};

std::string format_text(Point position, std::string_view text, const TextStyle& style = {}) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}" fill="{}" )"
                     R"(font-size="{}" font-weight="{}">{}</text>)",
                     position.x, position.y, style.anchor, style.color, style.size, style.weight,
                     escape_markup(text));
}

std::string format_line(Point start, Point end, std::string_view color,
                        std::string_view dashes = "none") {
  return fmt::format(
      R"(<path d="M{:.1f} {:.1f}L{:.1f} {:.1f}" stroke="{}" stroke-dasharray="{}"/>)", start.x,
      start.y, end.x, end.y, color, dashes);
}

std::string format_rectangle_attributes(Point top_left, Point bottom_right,
                                        std::string_view color) {
  return fmt::format(R"(x="{:.2f}" y="{:.1f}" width="{:.2f}" height="{:.1f}" fill="{}")",
                     top_left.x, top_left.y, bottom_right.x - top_left.x,
                     bottom_right.y - top_left.y, color);
}

std::string format_bar(Point top_left, Point bottom_right, const Bar& bar) {
  return fmt::format(R"(<rect {} rx="2"><title>{}: {}</title></rect>)",
                     format_rectangle_attributes(top_left, bottom_right, bar.color),
                     escape_markup(bar.label), escape_markup(bar.value_text));
}

std::string format_document(const ChartHeading& heading, std::string_view marks) {
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" viewBox="0 0 {0} {1}"
 role="img" font-family="Inter, system-ui, sans-serif"><title>{2}</title>
<rect {3} rx="12" stroke="{4}"/>
{5}{6}
{7}
</svg>
)",
      kWidth, kHeight, escape_markup(heading.title),
      format_rectangle_attributes({0.5, 0.5}, {kWidth - 0.5, kHeight - 0.5}, "white"), kGridColor,
      format_text({kPadding, 34}, heading.title, {.color = kTextColor, .size = 16, .weight = 600}),
      format_text({kPadding, 55}, heading.subtitle, {.size = 13}), marks);
}

double choose_tick_step(const Axis& axis, int max_step_count) {
  return std::max(choose_step(axis.maximum, max_step_count), axis.is_integral ? 1.0 : 0.0);
}

}  // namespace

double choose_step(double range, int max_step_count) {
  if (range <= 0) return 1;
  const double min_step = range / max_step_count;
  const double power = std::pow(10, std::floor(std::log10(min_step)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= min_step) return factor * power;
  }
  return 10 * power;
}

std::string format_bar_list(const ChartHeading& heading, std::span<const Bar> bars) {
  constexpr double kBarLeft = 130;
  constexpr double kMaxBarWidth = kRight - kBarLeft - 130;
  double maximum = 0;
  for (const Bar& bar : bars) maximum = std::max(maximum, bar.value);
  std::string marks;
  for (double y = kTop; const Bar& bar : bars) {
    const double right =
        kBarLeft + (bar.value > 0 ? std::max(1.0, kMaxBarWidth * bar.value / maximum) : 0);
    marks += format_text({kPadding, y + 4}, bar.label, {.color = kTextColor, .size = 13});
    marks += format_bar({kBarLeft, y - 10}, {right, y + 10}, bar);
    marks += format_text({right + 8, y + 4}, bar.value_text);
    y += std::min(60.0, (kHeight - kTop) / bars.size());
  }
  return format_document(heading, marks);
}

SvgChart::SvgChart(ChartHeading heading, const Axis& x_axis, const Axis& y_axis)
    : heading_(std::move(heading)) {
  add_y_axis(y_axis);
  add_x_axis(x_axis);
}

void SvgChart::add_x_axis(const Axis& axis) {
  const double step = choose_tick_step(axis, 10);
  maximum_.x = std::max(axis.maximum, step);
  for (int index = 0; index * step <= maximum_.x; ++index) {
    const Point tick = convert_to_pixels({index * step, 0});
    marks_ += format_line(tick, {tick.x, kBottom + 5}, kGridColor);
    marks_ += format_text({tick.x, kBottom + 19}, fmt::format("{:g}", index * step),
                          {.anchor = "middle"});
  }
  marks_ += format_text({(kLeft + kRight) / 2, kBottom + 39}, axis.label, {.anchor = "middle"});
}

void SvgChart::add_y_axis(const Axis& axis) {
  const double step = choose_tick_step(axis, 6);
  const int step_count = static_cast<int>(axis.maximum / step) + 1;
  maximum_.y = step_count * step;
  for (int index = 0; index <= step_count; ++index) {
    const Point tick = convert_to_pixels({0, index * step});
    marks_ += format_line(tick, {kRight, tick.y}, kGridColor);
    marks_ +=
        format_text({kLeft - 8, tick.y + 4}, fmt::format("{:g}", index * step), {.anchor = "end"});
  }
  marks_ += format_text({kPadding, kTop - 16}, axis.label);
}

void SvgChart::add_bars(std::span<const Bar> bars, double bar_width) {
  constexpr double kMarginFraction = 0.08;
  for (std::size_t index = 0; index < bars.size(); ++index) {
    if (bars[index].value <= 0) continue;
    Point top_left = convert_to_pixels({(index + kMarginFraction) * bar_width, bars[index].value});
    top_left.y = std::min(top_left.y, kBottom - 2);  // One outlier among thousands stays visible.
    marks_ += format_bar(
        top_left, convert_to_pixels({(index + 1 - kMarginFraction) * bar_width, 0}), bars[index]);
  }
}

void SvgChart::add_area(std::span<const double> values, std::string_view color,
                        std::string_view label) {
  if (values.empty()) return;
  std::string outline = fmt::format("M{} {:.1f}", kLeft, convert_to_pixels({0, values.front()}).y);
  for (std::size_t index = 0; index < values.size(); ++index) {
    const Point vertex = convert_to_pixels({index + 0.5, values[index]});
    outline += fmt::format("L{:.1f} {:.1f}", vertex.x, vertex.y);
  }
  outline += fmt::format("H{:.1f}", convert_to_pixels({static_cast<double>(values.size()), 0}).x);
  marks_ += fmt::format(
      R"(<path d="{0}V{1}H{2}Z" fill="{3}" fill-opacity="0.16"/>)"
      R"(<path d="{0}" fill="none" stroke="{3}" stroke-width="1.8" stroke-linejoin="round"/>)",
      outline, kBottom, kLeft, color);
  marks_ += format_text({kRight - legend_width_, kTop - 16}, fmt::format("● {}", label),
                        {.anchor = "end", .color = color, .weight = 600});
  // The viewer selects the font, so this allows for a wide one, the bullet and a margin.
  constexpr double kCharacterWidth = 8;
  legend_width_ += kCharacterWidth * (label.size() + 4);
}

void SvgChart::add_points(std::span<const Point> points, std::string_view color) {
  const double radius = points.size() > 1000 ? 1.2 : 2.5;
  marks_ += fmt::format(R"(<g fill="{}" fill-opacity="0.5">)", color);
  for (const Point& point : points) {
    const Point center = convert_to_pixels(point);
    marks_ +=
        fmt::format(R"(<circle cx="{:.1f}" cy="{:.1f}" r="{}"/>)", center.x, center.y, radius);
  }
  marks_ += "</g>";
}

void SvgChart::add_horizontal_marker(double y, std::string_view label) {
  const Point start = convert_to_pixels({0, y});
  marks_ += format_line(start, {kRight, start.y}, kGray, "5 4");
  marker_labels_ += format_text({kRight - 2, start.y - 6}, label, {.anchor = "end"});
}

void SvgChart::add_vertical_marker(double start_x, double end_x, std::string_view label,
                                   std::string_view color) {
  constexpr std::size_t kLabelRowCount = 10;
  const double left = convert_to_pixels({start_x, 0}).x;
  marks_ +=
      fmt::format(R"(<rect {} fill-opacity="0.08"/>)",
                  format_rectangle_attributes({left, kTop}, convert_to_pixels({end_x, 0}), color));
  marks_ += format_line({left, kTop}, {left, kBottom}, color, "5 4");
  const bool is_on_left = left < (kLeft + 4 * kRight) / 5;
  const double label_y = kTop + 14 + 15.0 * (vertical_marker_count_++ % kLabelRowCount);
  marker_labels_ += format_text({left + (is_on_left ? 5 : -5), label_y}, label,
                                {.anchor = is_on_left ? "start" : "end", .color = color});
}

std::string SvgChart::format_svg() const {
  // The white outline keeps a label legible on top of the data.
  return format_document(
      heading_,
      fmt::format(
          R"({}<g stroke="white" stroke-width="4" stroke-linejoin="round" paint-order="stroke">{}</g>)",
          marks_, marker_labels_));
}

Point SvgChart::convert_to_pixels(Point point) const {
  return {std::lerp(kLeft, kRight, std::clamp(point.x / maximum_.x, 0.0, 1.0)),
          std::lerp(kBottom, kTop, std::clamp(point.y / maximum_.y, 0.0, 1.0))};
}

}  // namespace bootcache::bench
