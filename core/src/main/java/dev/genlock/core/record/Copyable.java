package dev.genlock.core.record;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Generates the copy methods of a record {@code R}, which implements {@code RBuilder.With} to
 * inherit them. {@code withName(value)} replaces one component. {@code
 * with().first(a).second(b).build()} replaces several, and runs the constructor's checks once.
 *
 * <p>The generated classes need no library at run time.
 */
@RecordBuilder.Template(options = @RecordBuilder.Options(addStaticBuilder = false))
@Retention(RetentionPolicy.SOURCE)
@Target(ElementType.TYPE)
public @interface Copyable {}
