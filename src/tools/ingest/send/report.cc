#include "tools/ingest/send/report.h"

#include <fmt/format.h>

#include <boost/pfr/core.hpp>

namespace tidecp::ingest {
namespace {

constexpr size_t kBarWidth = 24;

std::string counted(uint64_t count, std::string_view one, std::string_view many) {
  return fmt::format("{} {}", count, count == 1 ? one : many);
}

template <class T>
void add_change(T& total, const T& before, const T& now) {
  if constexpr (std::is_integral_v<T>) {
    total += now - before;
  } else {
    [&]<size_t... I>(std::index_sequence<I...>) {
      (add_change(boost::pfr::get<I>(total), boost::pfr::get<I>(before), boost::pfr::get<I>(now)),
       ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

}  // namespace

void Totals::advance(const Totals& before, const Totals& now) { add_change(*this, before, now); }

std::string Totals::summary() const {
  std::string text = fmt::format(
      "{} in {}: {} sent", counted(tally.rows(), "row", "rows"),
      messages > 0 ? counted(messages, "message", "messages") : counted(files, "file", "files"),
      sent);
  const auto mention = [&](uint64_t count, std::string_view what) {
    if (count > 0) text += fmt::format(", {} {}", count, what);
  };
  mention(unsure, "of them as unsure");
  mention(outside_window, "of them outside the window that the cluster retains");
  mention(outside_history, "outside the history too and so not stored");
  mention(safe - std::min(sent, safe), "sent before");
  mention(tally.entries - safe, "not acknowledged");
  text += describe(tally);
  if (other_logs > 0) {
    text += "; passed over " + counted(other_logs, "file", "files") + " of Zeek's other than conn";
  }
  if (failed_files > 0) text += "; " + counted(failed_files, "file", "files") + " failed";
  return text;
}

void Report::say(std::string_view message) {
  const std::lock_guard lock(mutex_);
  erase();
  write(fmt::format("{}\n", message));
  draw();
}

void Report::advance(const Totals& before, const Totals& now) {
  const std::lock_guard lock(mutex_);
  totals_.advance(before, now);
  if (std::chrono::steady_clock::now() > drawn_ + 100ms) draw();
}

Totals Report::finish() {
  const std::lock_guard lock(mutex_);
  erase();
  return totals_;
}

// Sending goes on if nobody listens.
void Report::write(const std::string& text) {
  std::fwrite(text.data(), 1, text.size(), out_);
  std::fflush(out_);
}

void Report::draw() {
  if (!with_bar_) return;
  drawn_ = std::chrono::steady_clock::now();
  std::string bar;
  if (totals_.expected_bytes > 0) {
    const double done = std::min(1.0, static_cast<double>(totals_.bytes) / totals_.expected_bytes);
    bar = fmt::format("[{:<{}}] {:3.0f}%  ", std::string(done * kBarWidth, '='), kBarWidth,
                      100 * done);
  }
  write(fmt::format("\r{}{} rows, {:.0f}/s, {} sent\x1b[K", bar, totals_.tally.rows(),
                    totals_.tally.rows() / to_seconds(drawn_ - start_ + 1ms), totals_.sent));
}

void Report::erase() {
  if (with_bar_) write("\r\x1b[K");
}

}  // namespace tidecp::ingest
