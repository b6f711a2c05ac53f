#include "serve/body.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"

namespace tidecp::serve {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;
using testing::ThrowsMessage;

Body body_of(BytesView text) { return {text, with_body({"a", "b"}, of_a_read())}; }

TEST(Body, ReadsFieldsAsClientsWriteThem) {
  EXPECT_FALSE(body_of(" \r\n").has("a"));
  EXPECT_EQ(body_of("\xef\xbb\xbf{\"a\": 443.0}\r\n").integer("a"), 443);
  EXPECT_EQ(body_of(R"({"a": null})").text("a"), std::nullopt);
  EXPECT_THAT(body_of(R"({"a": "x"})").list("a"), Optional(ElementsAre("x")));
  EXPECT_THAT(body_of(R"({"a": ["x", 1e3, 18446744073709551615, 0.5]})").list("a"),
              Optional(ElementsAre("x", "1000", "18446744073709551615", "0.5")));
}

TEST(Body, NamesWhatIsWrong) {
  const auto says = [](const char* cause) { return ThrowsMessage<Error>(HasSubstr(cause)); };
  EXPECT_THAT([] { body_of(R"({"c": 1})"); }, says("this request takes a, b"));
  EXPECT_THAT([] { body_of(R"({"allow_stale": true})"); }, says("in the query"));
  EXPECT_THAT([] { body_of("a=1"); }, says("not valid JSON"));
  EXPECT_THAT([] { body_of("[]"); }, says("must be a JSON object"));
  EXPECT_THAT([] { body_of(R"({"a": -1})").integer("a"); }, says("a must be a whole number"));
  EXPECT_THAT([] { body_of(R"({"a": [[]]})").list("a"); }, says("each item of a"));
  EXPECT_THAT([] { body_of(R"({"a": "yes"})").flag("a"); }, says("true or false"));
}

}  // namespace
}  // namespace tidecp::serve
