#include "objects/decoder.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "fragments/fetch.h"

namespace tidecp::objects {
namespace {

// In a recovery all nodes decode at once, so a decoding takes many times as long as it would alone.
// A second decoder would only double that work, and one that fails is replaced with its attempt.
constexpr int kFetchesOfPatience = 16;

// A decoding holds its fragments, their decoded slices and the strip.
constexpr int kStripsInADecoding = 3;
constexpr size_t kMostDecodings = 4;

// What a reader wants of one strip.
struct Question {
  Decode request;
  std::vector<char*> into;  // For each of the ranges.
  std::vector<Piece*> pieces;
  bool is_answered = false;

  void take(BytesView reply) {
    uint64_t bytes = 0;
    for (const ByteRange& range : request.ranges) bytes += range.size;
    if (reply.size() != bytes) return;
    for (size_t i = 0; i < into.size(); ++i)
      reply.remove_prefix(reply.copy(into[i], request.ranges[i].size));
    is_answered = true;
  }
};

// How many bytes a strip has of each chunk.
uint32_t strip_width(const Receipt& receipt, const Policy& policy) {
  const uint32_t words = chunk_bytes(receipt) / 2;
  return 2 * divide_up(words, divide_up(segment_bytes(receipt), policy.strip_bytes));
}

std::vector<Question> divide(const Receipt& receipt, uint32_t width,
                             std::span<Piece* const> pieces) {
  std::map<std::pair<uint32_t, uint32_t>, Question> by_strip;
  for (Piece* piece : pieces) {
    const auto [fragment, segment, begin, bytes] = piece->slice;
    for (uint32_t offset = begin / width * width; offset < begin + bytes; offset += width) {
      const uint32_t its_width = std::min(width, fragment.chunk_bytes - offset);
      Question& question = by_strip[{segment, offset}];
      if (question.pieces.empty()) question.request = {receipt, segment, offset, its_width};
      const uint32_t first = std::max(begin, offset);
      const uint32_t end = std::min(begin + bytes, offset + width);
      question.request.ranges.push_back(
          {uint64_t{piece->point} * its_width + first - offset, end - first});
      question.into.push_back(piece->into + (first - begin));
      question.pieces.push_back(piece);
    }
  }
  std::vector<Question> questions;
  std::ranges::move(std::views::values(by_strip), std::back_inserter(questions));
  return questions;
}

// Readers that disagree about who is away still choose alike for most strips.
NodeId decoder_of(const Decode& request, std::vector<NodeId> nodes, size_t turn) {
  const uint64_t strip =
      mix(request.receipt.id.value + (uint64_t{request.segment} << 32) + request.offset);
  const auto chosen = nodes.begin() + turn % nodes.size();
  std::ranges::nth_element(nodes, chosen, {}, [&](NodeId node) { return mix(strip + node); });
  return *chosen;
}

// One reader's questions to the decoders. It borrows them. Use it once.
class Asking {
 public:
  Asking(const Site& site, std::span<Question> questions)
      : site_(site), questions_(questions), open_(questions.size()), calls_(site.rpc) {}

  // A strip's further decoders are asked in turn, after ever longer silences. A late answer still
  // counts. Other workers mean other decoders and relays, so the turns then begin again.
  void run(const NodeSet& holders, Duration first_silence) {
    constexpr std::array kSilences{1, 2, 3};
    for (size_t turn = 0; turn < kSilences.size() && open_ > 0;) {
      const ledger::AttemptNumber attempt = site_.state().work.attempt;
      ask(holders.list(), turn);
      listen(kSilences[turn] * first_silence, attempt);
      turn = site_.state().work.attempt == attempt ? turn + 1 : 0;
    }
  }

 private:
  void ask(std::vector<NodeId> nodes, size_t turn) {
    std::erase_if(nodes, [&](NodeId node) { return site_.is_away(node); });
    if (nodes.empty()) return;
    site_.rpc.router().together([&] {
      for (Question& question : questions_) {
        if (question.is_answered) continue;
        calls_.add(decoder_of(question.request, nodes, turn), question.request);
        asked_.push_back(&question);
      }
    });
  }

  void listen(Duration silence, ledger::AttemptNumber attempt) {
    Env& env = site_.env();
    Time deadline = env.now() + silence;
    while (open_ > 0 && calls_.outstanding() > 0) {
      const auto answer = calls_.next(std::min(deadline, env.now() + kGlance));
      if (!answer && (env.now() >= deadline || site_.state().work.attempt != attempt)) return;
      if (!answer) continue;
      deadline = env.now() + silence;
      Question& question = *asked_[answer->call];
      if (!answer->reply || question.is_answered) continue;
      question.take(*answer->reply);
      open_ -= question.is_answered;
    }
  }

  const Site& site_;
  const std::span<Question> questions_;
  size_t open_;
  net::Calls<Decode> calls_;
  std::vector<Question*> asked_;  // By call.
};

void validate(const Decode& request) {
  const Receipt& receipt = request.receipt;
  const uint64_t strip_bytes = uint64_t{receipt.k} * request.bytes;
  const auto is_within = [&](const ByteRange& range) {
    return range.offset <= strip_bytes && range.size <= strip_bytes - range.offset;
  };
  if (receipt.k == 0 || receipt.k > receipt.width || receipt.width > kMaxNodes ||
      request.segment >= receipt.segments || (request.offset | request.bytes) % 2 != 0 ||
      uint64_t{request.offset} + request.bytes > chunk_bytes(receipt) ||
      !std::ranges::all_of(request.ranges, is_within)) {
    throw Error(Code::kCorrupt, "object {:x} has no such strip", receipt.id.value);
  }
}

}  // namespace

void ask_decoders(const Site& site, const Receipt& receipt, std::span<Piece* const> pieces) {
  const uint32_t width = strip_width(receipt, site.policy);
  std::vector<Question> questions = divide(receipt, width, pieces);
  Asking(site, questions)
      .run(receipt.holders,
           kFetchesOfPatience * fragments::time_to_fetch(receipt.k, uint64_t{receipt.k} * width));
  for (Piece* piece : pieces) piece->is_read = true;
  for (const Question& question : questions) {
    for (Piece* piece : question.pieces) piece->is_read &= question.is_answered;
  }
}

Decoder::Decoder(const Site& site)
    : site_(site), reader_(site), decoded_(site.env().make_signal()) {
  site.rpc.serve<Decode>([this](NodeId, const Decode& request) { return answer(request); },
                         kMostDecodings);
}

Bytes Decoder::answer(const Decode& request) {
  validate(request);
  const std::shared_ptr<const Strip> strip = find_or_decode(request);
  if (const auto* error = std::get_if<Error>(&*strip->outcome)) throw Error(*error);
  const BytesView bytes = std::get<Bytes>(*strip->outcome);
  Bytes reply;
  for (const ByteRange& range : request.ranges) reply += bytes.substr(range.offset, range.size);
  return reply;
}

// A failure is kept for a moment, or each request that has queued meanwhile would try again.
std::shared_ptr<const Decoder::Strip> Decoder::find_or_decode(const Decode& request) {
  Env& env = site_.env();
  const auto [place, is_new] =
      strips_.try_emplace({request.receipt.id, request.segment, request.offset, request.bytes});
  if (is_new) place->second = std::make_shared<Strip>();
  const std::shared_ptr<Strip> strip = place->second;
  if (is_new) {
    decoded_->wait_until(kNever, [&] { return decodings_ < strips_that_fit(kStripsInADecoding); });
    ++decodings_;
    try {
      strip->outcome = decode(request);
    } catch (const Error& error) {
      strip->outcome = error;
    }
    --decodings_;
    decoded_->notify();
  }
  decoded_->wait_until(kNever, [&] { return strip->outcome.has_value(); });
  strip->used_at = env.now();
  make_room();
  if (!std::exchange(is_forgetting_, true)) env.spawn([this] { forget_in_time(); });
  return strip;
}

Bytes Decoder::decode(const Decode& request) {
  const Receipt& receipt = request.receipt;
  spdlog::debug("decoding a strip of segment {} for its readers", request.segment);
  Reader::Wanted wanted{{Fragment::of(receipt), request.segment, request.offset, request.bytes}};
  for (uint32_t point = 0; point < receipt.k; ++point) wanted.points.push_back(point);
  std::vector<Bytes> slices = std::move(reader_.rebuild(receipt, {&wanted, 1}).front());
  return unlocked(site_.env(), [&] {
    Bytes bytes;
    bytes.reserve(size_t{receipt.k} * request.bytes);
    for (Bytes& slice : slices) bytes += std::exchange(slice, {});
    return bytes;
  });
}

// Half of the budget is for decodings, and half for the strips that are kept. One always fits.
size_t Decoder::strips_that_fit(int copies) const {
  const double each = copies * static_cast<double>(site_.policy.strip_bytes);
  return std::max(site_.decoding_budget() / 2 / each, 1.0);
}

void Decoder::make_room() {
  const auto last_use = [](const auto& it) {
    return it.second->outcome ? it.second->used_at : kNever;
  };
  while (strips_.size() > std::min(site_.policy.strips_kept, strips_that_fit(1)) + decodings_) {
    const auto oldest = std::ranges::min_element(strips_, {}, last_use);
    if (!oldest->second->outcome) return;
    strips_.erase(oldest);
  }
}

void Decoder::forget_in_time() {
  Env& env = site_.env();
  while (!strips_.empty()) {
    env.sleep(1s);
    std::erase_if(strips_, [&](const auto& it) {
      const auto& [used_at, outcome] = *it.second;
      return outcome && (std::holds_alternative<Error>(*outcome) ||
                         env.now() > used_at + site_.policy.strip_life);
    });
  }
  is_forgetting_ = false;
}

}  // namespace tidecp::objects
