#include "findings/book/stored_finding.h"

namespace tidecp::findings {
namespace {

void write_blob(wire::Writer& writer, const Blob& blob, WrittenBlobs* earlier) {
  if (earlier != nullptr) {
    auto& numbers = earlier->numbers;
    if (const auto known = numbers.find(blob.view()); known != numbers.end())
      return writer.varint(known->second);
    if (earlier->shares_more) numbers.emplace(blob.view(), numbers.size() + 1);
  }
  writer.varint(0);
  writer.put(blob);
}

Blob read_blob(wire::Reader& reader, ReadBlobs* earlier) {
  if (const uint64_t number = reader.varint(); number > 0) {
    if (earlier == nullptr || number > earlier->all.size())
      throw Error(Code::kCorrupt, "a finding has unknown bytes");
    return number <= earlier->shared.size() ? earlier->shared[number - 1]
                                            : Blob(earlier->all[number - 1]);
  }
  const BytesView bytes = reader.raw(reader.count());
  Blob blob(bytes);
  if (earlier != nullptr) {
    earlier->all.push_back(bytes);
    if (earlier->shares_more) earlier->shared.push_back(blob);
  }
  return blob;
}

}  // namespace

void write_finding(wire::Writer& writer, const Packed& finding, WrittenBlobs* earlier) {
  writer.put(std::array{finding.id, finding.born, finding.site});
  writer.put(std::pair(finding.kind, finding.score));
  write_blob(writer, finding.summary, earlier);
  write_blob(writer, finding.whole, earlier);
}

Packed read_finding(wire::Reader& reader, ReadBlobs* earlier) {
  const auto [id, born, site] = reader.get<std::array<uint64_t, 3>>();
  const auto [kind, score] = reader.get<std::pair<Kind, float>>();
  return {id, born, kind, score, site, read_blob(reader, earlier), read_blob(reader, earlier)};
}

}  // namespace tidecp::findings
