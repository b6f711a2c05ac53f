#include "tools/ingest/read_ahead.h"

#include <atomic>
#include <future>

namespace tidecp::ingest {
namespace {

// A smaller block is not worth a thread. It also shows that the input has no more for now.
constexpr size_t kMinParallelBytes = 64 << 10;
constexpr size_t kMaxParallelBlocks = 16;
constexpr size_t kMaxRowsAhead = 1 << 14;  // Of one block, which may be all blank lines.

std::atomic<size_t> parallel_blocks = 0;

bool take_turn() {
  for (size_t count = parallel_blocks; count < kMaxParallelBlocks;) {
    if (parallel_blocks.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

}  // namespace

struct ReadAhead::Job {
  explicit Job(Block lines) : block(std::move(lines)) {}
  Job(const Job&) = delete;

  ~Job() {
    if (parsing.valid()) parsing.wait();
    if (is_parallel) --parallel_blocks;
  }

  void parse(Format& format, int modes) {
    for (size_t start = 0; start < block.text.size() && rows.size() < kMaxRowsAhead;) {
      const std::string_view line = block.take_line(start);
      Parsed& parsed = rows.emplace_back(Parsed{line, start, format.state(), format.parse(line)});
      if (parsed.row.kind == Row::Kind::kEntry) parsed.entry = entry_of(parsed.row, line, modes);
      if (rows.size() == 1)
        rows.reserve(std::min(kMaxRowsAhead, 5 * block.text.size() / start / 4));
    }
  }

  const Block block;
  bool is_parallel = false;
  std::vector<Parsed> rows;
  std::future<void> parsing;
};

ReadAhead::ReadAhead(Input& input, int modes) : lines_(input), modes_(modes) {}

ReadAhead::~ReadAhead() = default;

std::optional<std::string_view> ReadAhead::next(bool complete, const Format* format) {
  if (jobs_.empty() || start_ >= jobs_.front()->block.text.size()) {
    if (!jobs_.empty()) jobs_.pop_front();
    start_ = index_ = 0;
    fill(complete, format);
    if (jobs_.empty() && fault_) std::rethrow_exception(fault_);
    if (jobs_.empty()) return {};
    if (jobs_.front()->is_parallel) jobs_.front()->parsing.wait();
  }
  const Job& job = *jobs_.front();
  const Parsed* const ahead = index_ < job.rows.size() ? &job.rows[index_] : nullptr;
  const bool holds =
      ahead && format && ahead->state == format->state() && ahead->row.kind != Row::Kind::kNothing;
  parsed_ = holds ? ahead : nullptr;
  ++index_;
  ++number_;
  const std::string_view line = ahead ? ahead->line : job.block.take_line(start_);
  if (ahead) start_ = ahead->end;
  was_ended_ = start_ <= job.block.text.size();
  return line;
}

const Block& ReadAhead::block() const { return jobs_.front()->block; }

// Reads until a block is left to the caller's thread. A line whose parsing throws is left to it
// too.
void ReadAhead::fill(bool complete, const Format* format) try {
  while (!fault_ && (jobs_.empty() || parallel_blocks < kMaxParallelBlocks)) {
    if (jobs_.size() >= kMaxParallelBlocks) return;
    std::optional<Block> block = lines_.next(complete, /*wait=*/jobs_.empty());
    if (!block) return;
    Job& job = *jobs_.emplace_back(std::make_unique<Job>(std::move(*block)));
    job.is_parallel = format && job.block.text.size() >= kMinParallelBytes && take_turn();
    if (!job.is_parallel) return;
    job.parsing = std::async(std::launch::async, [&job, modes = modes_, clone = format->clone()] {
      job.parse(*clone, modes);
    });
  }
} catch (const Error&) {
  fault_ = std::current_exception();
}

}  // namespace tidecp::ingest
