#include "tools/kafka/carrier.h"

namespace tidecp::kafka {

Carrier::Carrier(const Run& run, const Cursor& start, Trail& trail, Upload& upload,
                 Stream::Complain complain, KeyCheck keys, Lookout::Reader& lookout)
    : run_(run),
      trail_(trail),
      upload_(upload),
      stream_(run.options, run.policy,
              start.bearings.has_flows ? std::optional(start) : std::nullopt, std::move(complain)),
      keys_(keys),
      lookout_(lookout),
      cursor_(start) {
  if (!upload.stored()) upload.add({.cursor = start});
}

void Carrier::read() {
  if (trail_.has_forked()) {
    finish();
    Trail::Fork fork = trail_.find_fork();
    cursor_.go_back_to(fork.first_unproven, fork.first_new, std::move(fork.landmarks));
    upload_.add({.cursor = cursor_});
    has_ended_ = true;
    return;
  }
  silence_ += Fetcher::kWait;
  const auto take = [&](const Message& message, const Mark& mark) {
    if (keys_.is_scattered(message)) stream_.scatter();
    has_ended_ = has_ended_ || !stream_.read(message, mark, [&](std::span<parsers::Row> rows) {
      const bool goes_on = lookout_.compare(message, rows);
      if (keys_.has_seen_scattering()) stream_.scatter();
      return goes_on;
    });
    silence_ = 0s;
  };
  trail_.follow([&](const Message& first) { keys_.begin_fetch(first); }, take);
  if (has_ended_) return;
  if (lookout_.take_is_current() || trail_.is_at_end())
    stream_.pause(std::chrono::steady_clock::now());
  if (trail_.is_at_end()) {
    lookout_.rest();
    if (stream_.is_waiting() && silence_ >= run_.policy.quiet) stream_.stop_waiting();
  }
  pass_on();
}

void Carrier::finish() {
  if (stream_.is_waiting()) stream_.stop_waiting();
  pass_on();
}

void Carrier::pass_on() {
  run_.report.add(stream_.take_totals());
  for (Piece& piece : stream_.take_pieces()) {
    // A topic that gives no flow may only need other flags, and is then read from its start.
    if (piece.entries.empty() && !cursor_.bearings.has_flows) continue;
    // Two consumers that stored one place again and again would keep each other starting anew.
    if (piece.entries.empty() && piece.cursor.last == cursor_.last &&
        piece.cursor.rows == cursor_.rows) {
      continue;
    }
    piece.cursor.bearings = {.landmarks = trail_.landmarks().up_to(piece.cursor.last),
                             .needed = cursor_.bearings.needed,
                             .first_partitions = cursor_.bearings.first_partitions,
                             .doubted_end = cursor_.bearings.doubted_end};
    cursor_ = piece.cursor;
    upload_.add(std::move(piece));
  }
  if (!stream_.is_waiting() && trail_.needed() != cursor_.needed()) {
    cursor_.bearings.needed = trail_.needed();
    upload_.add({.cursor = cursor_});
  }
}

}  // namespace tidecp::kafka
