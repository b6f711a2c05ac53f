#include "objects/coder.h"

#include "fragments/code.h"

namespace tidecp::objects {
namespace {

constexpr size_t kMostSpansAtOnce = 4;

std::map<NodeId, std::vector<Chunk>> encode(const Receipt& receipt, Span span, Bytes bytes) {
  const std::vector<NodeId> nodes = receipt.holders.list();
  bytes.resize(span.count * segment_bytes(receipt));
  const char* next = bytes.data();
  std::map<NodeId, std::vector<Chunk>> chunks;
  for (uint32_t segment = span.first; segment < span.end(); ++segment) {
    fragments::Interpolation job{.bytes = chunk_bytes(receipt)};
    for (uint32_t point = 0; point < receipt.k; ++point, next += job.bytes) {
      job.known.push_back({point, next});
    }
    std::vector<uint32_t> points;
    points.reserve(nodes.size());
    for (const NodeId node : nodes) points.push_back(point_of(receipt, segment, node));
    std::vector<Bytes> values = fragments::evaluate({receipt.k, receipt.width}, job, points);
    for (size_t i = 0; i < nodes.size(); ++i) {
      chunks[nodes[i]].push_back({segment, std::move(values[i])});
    }
  }
  return chunks;
}

}  // namespace

ByteRange range_of(const Receipt& receipt, Span span) {
  const uint64_t begin = std::min(receipt.bytes, span.first * segment_bytes(receipt));
  return {begin, std::min(receipt.bytes, span.end() * segment_bytes(receipt)) - begin};
}

Coder::Coder(const Site& site, Reader& reader)
    : site_(site), rpc_(site.rpc), env_(site.env()), reader_(reader) {
  rpc_.serve<Source>([this](NodeId, const Source& source) { return read_offered(source); });
  rpc_.serve<CodeSpan>([this](NodeId, const CodeSpan& request) { return code(request); },
                       kMostSpansAtOnce);
}

Source Coder::offer(const std::shared_ptr<File>& file) {
  std::erase_if(offers_, [](const auto& offer) { return offer.second.expired(); });
  const uint64_t id = env_.random();
  offers_[id] = file;
  return {rpc_.self(), id, 0, file->size()};
}

Bytes Coder::read_offered(const Source& source) {
  const auto found = offers_.find(source.offer);
  const std::shared_ptr<File> file = found == offers_.end() ? nullptr : found->second.lock();
  if (!file) throw Error(Code::kUnavailable, "node {} has withdrawn its file", source.node);
  Bytes bytes = unlocked(env_, [&] { return file->read(source.offset, source.bytes); });
  if (bytes.size() != source.bytes) throw Error(Code::kIo, "a file shrank while it was stored");
  return bytes;
}

Bytes Coder::pull(std::span<const Source> sources, const IsAway& is_away) {
  if (sources.size() == 1 && sources[0].node == rpc_.self()) return read_offered(sources[0]);
  net::Calls<Source> calls(rpc_);
  for (const Source& source : sources) calls.add(source.node, source);
  std::vector<Bytes> parts(sources.size());
  Time deadline = env_.now() + patience_among(sources.size());
  while (calls.outstanding() > 0) {
    if (auto answer = calls.next(env_.now() + kGlance)) {
      if (answer->error) throw Error(*answer->error);
      deadline = env_.now() + patience_among(sources.size());
      parts[answer->call] = *std::move(answer->reply);
    } else if (env_.now() > deadline || std::ranges::any_of(sources, is_away, &Source::node)) {
      throw Error(Code::kUnavailable, "a node did not send its part of an object");
    }
  }
  Bytes bytes;
  env_.unlocked([&] {
    for (Bytes& part : parts) bytes += std::exchange(part, {});
  });
  return bytes;
}

Bytes Coder::read_span(const CodeSpan& request) {
  if (const auto* sources = std::get_if<std::vector<Source>>(&request.from)) {
    return pull(*sources, site_.is_away_since(request.receipt.era));
  }
  const std::array ranges{range_of(request.receipt, request.span)};
  return std::move(reader_.read(std::get<Receipt>(request.from), ranges).front());
}

Failures Coder::code(const CodeSpan& request) {
  const auto* held = std::get_if<Receipt>(&request.from);
  if (held == nullptr || held->id != request.receipt.id) {
    return send(request.receipt, request.span, read_span(request));
  }
  Failures failures;
  put(request.receipt, rebuild_lacking(request, *held, failures), failures);
  return failures;
}

Failures Coder::send(const Receipt& receipt, Span span, Bytes bytes) {
  Failures failures;
  put(receipt, unlocked(env_, [&] { return encode(receipt, span, std::move(bytes)); }), failures);
  return failures;
}

void Coder::put(const Receipt& receipt, Chunks chunks, Failures& failures) {
  std::vector<std::pair<NodeId, Put>> puts;
  for (auto& [node, its] : chunks) {
    puts.emplace_back(node, Put{Fragment::of(receipt), receipt.era, std::move(its)});
  }
  // Each chunk is sent again by a relay, which waits for no throttle.
  const size_t bytes_each =
      puts.empty() ? 0 : 2 * puts.front().second.chunks.size() * chunk_bytes(receipt);
  call_all(rpc_, site_.is_away_since(receipt.era), std::move(puts), failures, bytes_each);
}

Coder::Chunks Coder::rebuild_lacking(const CodeSpan& request, const Receipt& held,
                                     Failures& failures) {
  const Fragment fragment = Fragment::of(held);
  std::vector<std::pair<NodeId, Check>> checks;
  for (const NodeId node : request.receipt.holders.list()) {
    checks.emplace_back(node, Check{fragment, request.span});
  }
  std::map<uint32_t, std::vector<NodeId>> lacking;
  for (const auto& [node, segments] :
       call_all(rpc_, site_.is_away_since(request.receipt.era), std::move(checks), failures)) {
    for (const uint32_t segment : segments) lacking[segment].push_back(node);
  }
  std::vector<Reader::Wanted> wanted;
  for (const auto& [segment, nodes] : lacking) {
    wanted.push_back({{fragment, segment, 0, fragment.chunk_bytes}});
    for (const NodeId node : nodes) wanted.back().points.push_back(point_of(held, segment, node));
  }
  std::vector<std::vector<Bytes>> rebuilt = reader_.rebuild(held, wanted);
  Chunks chunks;
  for (auto values = rebuilt.begin(); const auto& [segment, nodes] : lacking) {
    for (size_t i = 0; i < nodes.size(); ++i) {
      chunks[nodes[i]].push_back({segment, std::move((*values)[i])});
    }
    ++values;
  }
  return chunks;
}

}  // namespace tidecp::objects
