#include "tools/kafka/partition.h"

#include <thread>

#include "base/bytes.h"
#include "tools/kafka/upload.h"

namespace tidecp::kafka {
namespace {

constexpr Duration kTick = 100ms;

Time now() { return std::chrono::steady_clock::now(); }

}  // namespace

std::string feed_name(const Source& source) {
  constexpr size_t kLongest = 100;  // A producer's name must hold it, a hash and a partition.
  const std::string name = fmt::format("{}/{}", source.sensor, source.topic);
  return name.size() <= kLongest ? name
                                 : fmt::format("{:.{}}{:016x}", name, kLongest, checksum(name));
}

Partition::Partition(const Source& source, const Run& run, Client& client, int32_t number)
    : source_(source),
      run_(run),
      client_(client),
      number_(number),
      thread_(std::async(std::launch::async, &Partition::work, this)) {}

Partition::~Partition() { tell(Order::kDrop); }

bool Partition::has_ended() {
  if (thread_.wait_for(0s) != std::future_status::ready) return false;
  thread_.get();
  return true;
}

void Partition::work() {
  while (order_ == Order::kCarry) {
    try {
      outlast([&] { carry(); });
    } catch (const Error& error) {
      if (error.code() != Code::kConflict) {
        throw Error(error.code(), "topic {}, partition {}: {}", source_.topic, number_,
                    error.what());
      }
      say("another consumer or a restore has moved its cursor, so it goes on from there");
      std::this_thread::sleep_for(kTick);
    }
  }
}

// Goes on from the cluster's cursor, for as long as nobody else moves that.
void Partition::carry() {
  Upload upload(run_, fmt::format("{}:{}", feed_name(source_), number_));
  const auto new_stream = [&](std::optional<Cursor> stored) {
    return std::make_unique<Stream>(run_.options, run_.policy, stored,
                                    std::bind_front(&Partition::complain, this));
  };
  std::unique_ptr<Stream> stream = new_stream(upload.stored());
  Trail trail(client_, number_, run_.policy, upload.stored(), origin_,
              std::bind_front(&Partition::meet_gap, this));
  Duration silence = 0s;  // Only the time in which the broker was asked counts.
  Time last_settled = now();
  const auto read = [&] {
    silence += kTick;
    const bool is_same = trail.follow([&](const Message& message, const Mark& mark) {
      stream->read(message, mark);
      silence = 0s;
    });
    if (!stream->is_waiting() || !trail.is_at_end()) last_settled = now();
    const bool is_overdue =
        silence >= run_.policy.quiet || now() > last_settled + run_.policy.longest_wait;
    if (stream->is_waiting() && (!is_same || (trail.is_at_end() && is_overdue)))
      stream->stop_waiting();
    run_.report.add(stream->take_totals());
    for (Piece& piece : stream->take_pieces()) upload.add(std::move(piece));
    if (!is_same) stream = new_stream({});
  };

  while (order_ == Order::kCarry || (order_ == Order::kFinish && !upload.is_empty())) {
    const bool reads = order_ == Order::kCarry && !upload.is_full();
    if (reads) outlast(read);
    outlast([&] { upload.advance(reads ? 0s : kTick); });
    if (const auto stored = upload.stored()) next_offset_ = stored->next();
  }
}

// Returns after a pause if the step fails in a way that may pass.
void Partition::outlast(absl::FunctionRef<void()> step) try { step(); } catch (const Error& error) {
  if (error.code() != Code::kUnavailable && error.code() != Code::kBusy) throw;
  if (now() > last_wait_ + run_.policy.fault_interval) {
    say(fmt::format("waiting: {}", error.what()));
    last_wait_ = now();
  }
  std::this_thread::sleep_for(kTick);
}

void Partition::say(std::string_view what) const {
  run_.report.say(fmt::format("topic {}, partition {}: {}", source_.topic, number_, what));
}

void Partition::complain(int64_t offset, std::string_view fault) {
  if (++faults_ <= run_.policy.listed_faults) {
    say(fmt::format("offset {}: {}", offset, fault));
  } else if (now() > last_complaint_ + run_.policy.fault_interval) {
    say(fmt::format("offset {}: {} ({} broken rows so far, not all listed)", offset, fault,
                    faults_));
    last_complaint_ = now();
  }
}

void Partition::meet_gap(const std::string& what) const {
  if (!source_.skips_gaps) throw Error(Code::kGone, "{}; --skip-gaps goes on behind the gap", what);
  say(what + "; going on behind the gap");
}

}  // namespace tidecp::kafka
