#include "base/units.hpp"

#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

TEST(Units, SizesAsPeopleWriteThem) {
  EXPECT_EQ(parse_size("0"), 0U);
  EXPECT_EQ(parse_size("4096"), 4096U);
  EXPECT_EQ(parse_size("12 bytes"), 12U);
  EXPECT_EQ(parse_size("2GiB"), 2 * GiB);
  EXPECT_EQ(parse_size(" 2 GB "), 2'000'000'000U);
  EXPECT_EQ(parse_size("2gb"), 2'000'000'000U);
  EXPECT_EQ(parse_size("64K"), 64 * KiB);
  EXPECT_EQ(parse_size("1.5MiB"), 1536 * KiB);
  EXPECT_EQ(parse_size("4.35 TB"), 4'350'000'000'000U);
  EXPECT_EQ(parse_size("18446744073709551615"), UINT64_MAX);
}

TEST(Units, BadSizesAreRefused) {
  for (const char* text :
       {"", " ", "GiB", "-1", "+1", "1.5", "1,5GB", "1,000", "1e9", "0x10", "2 G B", "1.2.3k", "4XB", "5GB/s",
        "1GB 2MB", "18446744073709551616", "20000PB", "999999999999999999999999999999999999999999"}) {
    EXPECT_THROW(parse_size(text), Invalid) << text;
  }
  EXPECT_THAT([] { parse_size("lots"); }, testing::ThrowsMessage<Invalid>(testing::HasSubstr("'lots'")));
}

TEST(Units, Rates) {
  EXPECT_EQ(parse_rate("100MB/s"), 100'000'000U);
  EXPECT_EQ(parse_rate("1 GiB/s"), GiB);
  EXPECT_EQ(parse_rate("5000"), 5000U);
  for (const char* text : {"/s", "10MB/h", "10Gbit/s", "10Mbps", "10Gb/s", "10Gib/s", "800Kb/s", "1 Tb/s",
                           "10gb/s", "1Gb", "8b /s"}) {
    EXPECT_THROW(parse_rate(text), Invalid) << text;
  }
}

TEST(Units, DurationsAsPeopleWriteThem) {
  EXPECT_EQ(parse_duration("250ms"), 250ms);
  EXPECT_EQ(parse_duration("90s"), 90s);
  EXPECT_EQ(parse_duration("15m"), 15min);
  EXPECT_EQ(parse_duration("2 hours"), 2h);
  EXPECT_EQ(parse_duration("1h 30min"), 90min);
  EXPECT_EQ(parse_duration("60"), 60s);
  EXPECT_EQ(parse_duration("0.5"), 500ms);
  EXPECT_EQ(parse_duration("0"), 0ms);
  EXPECT_EQ(parse_duration("0.0001s"), 1ms);
}

TEST(Units, BadDurationsAreRefused) {
  for (const char* text : {"", "s", "-1s", "1h30", "1 2", "5 parsecs", "1:30", "5ss", "99999999999d"}) {
    EXPECT_THROW(parse_duration(text), Invalid) << text;
  }
}

TEST(Units, UnsignedNumbersAreStrict) {
  EXPECT_EQ(parse_unsigned("010", "n"), 10U);
  EXPECT_EQ(parse_unsigned("18446744073709551615", "n"), UINT64_MAX);
  for (const char* text : {"", "-1", "+1", " 1", "1 ", "1.0", "1k", "0x1", "18446744073709551616"}) {
    EXPECT_THROW(parse_unsigned(text, "n"), Invalid) << text;
  }
}

TEST(Units, SizesAreRoundedForReading) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536), "1.5 KiB");
  EXPECT_EQ(format_size(MiB - 1), "1 MiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16384 PiB");
}

TEST(Units, DurationsSurviveFormatting) {
  EXPECT_EQ(format_duration(1500ms), "1.5s");
  EXPECT_EQ(format_duration(15min), "15m");
  for (const Millis duration :
       std::initializer_list<Millis>{0ms, 1ms, 999ms, 1001ms, 10'010ms, 90s, 61min, 48h}) {
    EXPECT_EQ(parse_duration(format_duration(duration)), duration);
  }
}

TEST(Units, AnAgeNeedsAUnitThatIsBeyondDoubt) {
  for (const char* text : {"1M", "1m", "6 m", "30", "1m7d", "7d1m", "1mo", ""})
    EXPECT_THROW(parse_age(text), Invalid) << text;
  EXPECT_EQ(parse_age("30d"), 720h);
  EXPECT_EQ(parse_age("1h30m"), 90min);
  for (const Millis age : std::initializer_list<Millis>{250ms, 90s, 15min, 48h})
    EXPECT_EQ(parse_age(format_age(age)), age);
}

}  // namespace
}  // namespace cairn
