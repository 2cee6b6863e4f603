package dev.genlock.core.error;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GenlockExceptionTest {
  @Test
  void formattedValueHasSpacesForControlCharactersAndLoneSurrogates() {
    String emoji = Character.toString(0x1F600);
    String text = "a\n\0" + (char) 0x7F + "é" + emoji + emoji.charAt(1) + emoji.charAt(0);

    assertThat(GenlockException.formatValue(text)).isEqualTo("\"a   é" + emoji + "  \"");
  }
}
