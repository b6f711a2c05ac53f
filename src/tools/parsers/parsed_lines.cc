#include "tools/parsers/parsed_lines.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "env/os/limits.h"
#include "tools/parsers/detect.h"

namespace tidecp::parsers {
namespace {

constexpr int kMaxThreads = 16;
constexpr size_t kMaxRows = 1 << 14;  // Of one block, which may be all blank lines.

// Of all logs together, since the rows take more room than their text.
constexpr size_t kMaxJobs = 16;
constexpr size_t kMaxSpare = 2;  // Of one log.
std::atomic<size_t> jobs_of_all = 0;

// The thread that takes the rows needs a core too. Null if there is no other.
boost::asio::thread_pool* pool() {
  static auto* const kPool = [] {
    const int cores = os::usable_cores();
    return cores > 1 ? new boost::asio::thread_pool(std::min(cores - 1, kMaxThreads)) : nullptr;
  }();
  return kPool;
}

std::string_view take_line(std::string_view& rest, char ending) {
  const size_t size = std::min(rest.find(ending), rest.size());
  std::string_view line = without_mark(rest.substr(0, size));
  rest.remove_prefix(std::min(size + 1, rest.size()));
  while (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

}  // namespace

ParsedLines::Parsed::Parsed(std::string_view text, Format& format)
    : line(text),
      state(format.state()),
      row(format.parse(text)),
      fingerprint(text),
      is_usable(format.state() == state && row.kind != Row::Kind::kNothing) {}

// The first thread that comes to it does it, or calls it off.
struct ParsedLines::Job {
  enum class State : uint8_t { kWaiting, kRunning, kOver };

  void run() {
    if (State waiting = State::kWaiting; !state.compare_exchange_strong(waiting, State::kRunning))
      return;
    parse();
    state = State::kOver;
    state.notify_all();
  }

  void end() {
    State seen = State::kWaiting;
    if (!state.compare_exchange_strong(seen, State::kOver)) state.wait(State::kRunning);
    --jobs_of_all;
  }

  // A line whose parsing throws is left to the caller, who meets the same fault.
  void parse() try {
    may_have_zeros = block.find('\0') != block.npos;
    tools.rows.clear();
    for (std::string_view unread = rest; !unread.empty() && tools.rows.size() < kMaxRows;
         rest = unread) {
      tools.rows.emplace_back(take_line(unread, ending), *tools.format);
    }
  } catch (const std::exception&) {
    tools.format = nullptr;
  }

  Job(std::string_view text, char line_end, Tools own)
      : block(text), ending(line_end), tools(std::move(own)) {}

  const std::string_view block;
  const char ending;
  Tools tools;
  std::string_view rest = block;  // Behind the rows.
  bool may_have_zeros = true;
  std::atomic<State> state = State::kWaiting;
};

ParsedLines::~ParsedLines() {
  for (const std::shared_ptr<Job>& job : jobs_) job->end();
}

// A clone is used again while it reads as the format does, since it may have learnt the log's
// shapes.
void ParsedLines::parse_ahead(std::span<const std::string_view> coming, char ending,
                              const Format& format) {
  const auto last = std::ranges::find_if(coming, [&](std::string_view it) {
    return !jobs_.empty() && it.data() == jobs_.back()->block.data();
  });
  for (auto it = last == coming.end() ? coming.begin() : last + 1;
       it != coming.end() && pool() != nullptr && jobs_of_all < kMaxJobs; ++it) {
    Tools tools;
    if (!spare_.empty()) {
      tools = std::move(spare_.back());
      spare_.pop_back();
    }
    if (!tools.format || tools.format->state() != format.state()) tools.format = format.clone();
    jobs_.push_back(std::make_shared<Job>(*it, ending, std::move(tools)));
    ++jobs_of_all;
    boost::asio::post(*pool(), [job = jobs_.back()] { job->run(); });
  }
}

void ParsedLines::begin(std::string_view block, char ending) {
  if (in_hand_.format && spare_.size() < kMaxSpare) spare_.push_back(std::move(in_hand_));
  in_hand_ = {};
  ending_ = ending;
  rest_ = block;
  rows_ = {};
  if (jobs_.empty() || jobs_.front()->block.data() != block.data()) {
    if (jobs_.empty()) spare_.clear();
    may_have_zeros_ = block.find('\0') != block.npos;
    return;
  }
  // Rather than wait for a block that is under way, this thread does a later one.
  Job& job = *jobs_.front();
  for (auto other = jobs_.begin(); other != jobs_.end() && job.state != Job::State::kOver;
       ++other) {
    (*other)->run();
  }
  job.end();
  in_hand_ = std::move(job.tools);
  rows_ = in_hand_.rows;
  rest_ = job.rest;
  may_have_zeros_ = job.may_have_zeros;
  jobs_.pop_front();
}

std::optional<std::string_view> ParsedLines::next() {
  parsed_ = rows_.empty() ? nullptr : &rows_.front();
  if (parsed_ == nullptr)
    return rest_.empty() ? std::nullopt : std::optional(take_line(rest_, ending_));
  rows_ = rows_.subspan(1);
  return parsed_->line;
}

}  // namespace tidecp::parsers
